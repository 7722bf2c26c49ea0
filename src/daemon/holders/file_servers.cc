#include "daemon/holders/file_servers.h"

#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <sstream>
#include <thread>
#include <vector>

#include "base/time.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

constexpr Duration kPause = 20ms;

std::vector<Words> lines_of(const fs::path& file) {
  std::vector<Words> lines;
  std::istringstream text(procfs::text_of(file));
  for (std::string line; std::getline(text, line);) {
    std::istringstream words(line);
    lines.emplace_back(std::istream_iterator<std::string>(words),
                       std::istream_iterator<std::string>());
  }
  return lines;
}

bool is_any(const std::string& word, std::initializer_list<std::string_view> choices) {
  return std::ranges::find(choices, word) != choices.end();
}

std::string server_of(const fs::path& client) {
  for (const Words& line : lines_of(client / "xprt/info")) {
    if (line.size() == 2 && line[0] == "addr:") return "the NFS server " + line[1];
  }
  return "an NFS server";
}

}  // namespace

// A write can lead to a commit, and that to the write again if the server has restarted. So this
// waits for a few generations of requests, and no longer, as a busy mount always has some.
Result<> FileServers::await_writes(const Delay& delay) const {
  constexpr int kGenerations = 4;
  constexpr int kWithBacklog = 64;
  if (!uses_nfs() && !uses_smb()) return {};
  for (int generation = 0, calm = 0, most = kGenerations; calm < 2 && generation < most;) {
    if (calm > 0) std::this_thread::sleep_for(kPause);
    const Result<Writes> writes = list();
    if (!writes) return failure("{}", writes.error());
    calm = writes->open.empty() ? calm + 1 : 0;
    if (calm > 0) continue;
    if (Result<> ended = await_end_of(*writes, delay); !ended) return ended;
    most = writes->backlog ? kWithBacklog : kGenerations;
    ++generation;
  }
  return {};
}

Result<> FileServers::await_end_of(Writes writes, const Delay& delay) const {
  while (!writes.open.empty()) {
    delay(writes.open.begin()->second);
    std::this_thread::sleep_for(kPause);
    const Result<Writes> now = list();
    if (!now) return failure("{}", now.error());
    std::erase_if(writes.open, [&](const auto& write) { return !now->open.contains(write.first); });
  }
  return {};
}

// As in "ALLOCATE: 1 1 0 236 0 0 0 512 1", where the last number counts errors.
bool FileServers::nfs_has_given_up() const {
  if (!uses_nfs()) return false;
  return std::ranges::any_of(lines_of(root_ / "proc/self/mountstats"), [](const Words& line) {
    return line.size() >= 10 && line[9] != "0" &&
           is_any(line[0], {"ALLOCATE:", "CLONE:", "COPY:", "DEALLOCATE:", "SETATTR:", "WRITE:",
                            "ZERO_RANGE:"});
  });
}

// The eighth number after "events:" counts the pages that were updated.
bool FileServers::nfs_has_cached_writes() const {
  return std::ranges::any_of(lines_of(root_ / "proc/self/mountstats"), [](const Words& line) {
    return line.size() > 8 && line[0] == "events:" && line[8] != "0";
  });
}

bool FileServers::uses_cephfs() const {
  return access((root_ / "sys/module/ceph").c_str(), F_OK) == 0;
}

// The first lists only this network namespace.
bool FileServers::uses_nfs() const {
  return lines_of(root_ / "proc/fs/nfsfs/servers").size() > 1 ||
         !procfs::listing_of(root_ / "sys/kernel/debug/sunrpc/rpc_clnt").empty();
}

bool FileServers::uses_smb() const {
  return access((root_ / "proc/fs/cifs/DebugData").c_str(), R_OK) == 0;
}

// A list can skip a request if another ends while it is read, so each is read twice.
Result<FileServers::Writes> FileServers::list() const {
  Writes writes;
  for (int reading = 0; reading < 2; ++reading) {
    if (const Result<> listed = list_nfs(writes); !listed) return failure("{}", listed.error());
    list_smb(writes);
    list_workers(writes);
  }
  return writes;
}

Result<> FileServers::list_nfs(Writes& writes) const {
  if (!uses_nfs()) return {};
  const fs::path clients = root_ / "sys/kernel/debug/sunrpc/rpc_clnt";
  if (access(clients.c_str(), R_OK) != 0) {
    return failure(
        "NFS is in use, and {} does not show its writes: mount debugfs, on a kernel with "
        "CONFIG_SUNRPC_DEBUG",
        clients.string());
  }
  for (const fs::path& client : procfs::listing_of(clients)) list_nfs_client(client, writes);
  return {};
}

// A line is "7 4281 0 0x2 0x9a 0 nfs_pgio_common_ops [nfs] nfsv4 WRITE a:call_status
// q:xprt_pending". Newer kernels list a request only once it has a slot, and end with
// "clnt[ADDRESS] RPC tasks[9]".
void FileServers::list_nfs_client(const fs::path& client, Writes& writes) {
  const auto changes_data = [](const std::string& word) {
    return is_any(word, {"WRITE", "COMMIT", "RENAME"});
  };
  Words listed;
  size_t count = 0;
  for (const Words& line : lines_of(client / "tasks")) {
    if (line.size() == 3 && line[2].starts_with("tasks[")) {
      count = std::strtoul(line[2].c_str() + line[2].find('[') + 1, nullptr, 10);
    } else if (!line.empty()) {
      listed.push_back(client / line[0]);
      if (std::ranges::any_of(line, changes_data))
        writes.open[listed.back()] = "a write to " + server_of(client);
    }
  }
  if (count <= listed.size()) return;
  // The rest move up when the first in line ends.
  writes.open[listed.empty() ? client.string() : listed.front()] =
      "requests that are queued for " + server_of(client);
  writes.backlog = true;
}

// A line is "State: 2 com: 9 pid: 812 cbdata: 00000000a1b2c3d4 mid 57". It stays if its caller is
// killed. The commands are SMB2's write, ioctl and set-info, and SMB1's write.
void FileServers::list_smb(Writes& writes) const {
  for (const Words& line : lines_of(root_ / "proc/fs/cifs/DebugData")) {
    if (line.size() != 10 || line[2] != "com:" || !is_any(line[3], {"9", "11", "17", "47"}))
      continue;
    writes.open[fmt::format("smb {} {}", line[5], line[9])] =
        fmt::format("process {}'s write to an SMB server", line[5]);
  }
}

// Between two requests a write is with a kernel worker, which may wait there for a new connection.
void FileServers::list_workers(Writes& writes) const {
  std::istringstream threads(procfs::text_of(root_ / "proc/2/task/2/children"));
  for (std::string pid; threads >> pid;) {
    const fs::path thread = root_ / "proc" / pid;
    const bool busy = procfs::text_of(thread / "comm").find('+') != std::string::npos;
    if (busy && procfs::calls_any(procfs::text_of(thread / "stack"),
                                  {"cifs_uncached_writev_complete", "collect_uncached_write_data",
                                   "nfs_direct_write_schedule_work"})) {
      writes.open[thread] = "a write that is to be sent to its file server again";
    }
  }
}

}  // namespace tenure
