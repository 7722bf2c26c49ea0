#include "platform/disks/nfs_slots.h"

#include <sys/statfs.h>

#include <algorithm>
#include <charconv>
#include <future>
#include <thread>

#include "base/time.h"
#include "platform/disks/server_mounts.h"
#include "platform/processes.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Linux's limit, and its default for TCP.
constexpr size_t kMostSlots = 65536;

// From lines such as "max_num_slots=128". 0 if there is none.
size_t number_in(const fs::path& file, std::string_view key) {
  size_t number = 0;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(key)) std::from_chars(&line[key.size()], &line[line.size()], number);
  }
  return number;
}

// A transport keeps the setting that it was made with. Linux shows that from 5.15 on, while it is
// connected. 0 otherwise.
size_t own_limit_of(const NfsMount::Transport& transport, const fs::path& root) {
  size_t limit = 0;
  for (const fs::path& group : entries_of(root / "sys/kernel/sunrpc/xprt-switches")) {
    for (const fs::path& one : entries_of(group)) {
      const size_t port = number_in(one / "xprt_info", "src_port=");
      if (port != 0 && std::to_string(port) == transport.port)
        limit = std::max(limit, number_in(one / "xprt_info", "max_num_slots="));
    }
  }
  return limit;
}

std::vector<ServerMounts::Nfs> writers_with_slots(const fs::path& root) {
  std::vector<ServerMounts::Nfs> mounts = ServerMounts(root).nfs;
  std::erase_if(mounts, [](const ServerMounts::Nfs& one) {
    return one.mount.read_only || has_a_session(one.mount);
  });
  return mounts;
}

}  // namespace

size_t slots_of(const NfsMount::Transport& transport, const fs::path& root) {
  if (const size_t own = own_limit_of(transport, root); own > 0) return own;
  const std::string kind = transport.protocol == "tcp" ? "tcp_max" : transport.protocol;
  const size_t limit = count_in(root / "proc/sys/sunrpc" / (kind + "_slot_table_entries"));
  return std::max(limit > 0 ? limit : kMostSlots, transport.most_slots);
}

// A dead server keeps its thread until it answers, or this process ends.
void wake_servers(const std::vector<fs::path>& folders) {
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  std::vector<std::future<void>> answers;
  for (const fs::path& folder : folders) {
    std::packaged_task<void()> ask([folder] {
      block_all_signals();
      struct statfs ignored{};
      statfs(folder.c_str(), &ignored);
    });
    answers.push_back(ask.get_future());
    std::thread(std::move(ask)).detach();
  }
  for (const std::future<void>& answer : answers) answer.wait_until(deadline);
}

// All of a mount's transports were made with one setting, so one that is awake speaks for the rest.
Result<> check_nfs_slots(const fs::path& root, const Wake& wake) {
  const auto is_idle = [&](const NfsMount::Transport& transport) {
    return transport.protocol == "tcp" && own_limit_of(transport, root) == 0;
  };
  std::vector<fs::path> idle;
  for (const ServerMounts::Nfs& one : writers_with_slots(root)) {
    if (std::ranges::all_of(one.mount.transports, is_idle))
      idle.emplace_back(one.process.string() + "/root" + one.point);
  }
  wake(idle);

  const auto is_unbounded = [&](const NfsMount::Transport& transport) {
    return transport.protocol == "tcp" && slots_of(transport, root) >= kMostSlots;
  };
  for (const ServerMounts::Nfs& one : writers_with_slots(root)) {
    if (std::ranges::none_of(one.mount.transports, is_unbounded)) continue;
    return failure("the NFS mount {}{} has {} slots, which would delay every host's failovers",
                   one.point, one.is_own() ? "" : " of process " + one.process.filename().string(),
                   kMostSlots);
  }
  return {};
}

}  // namespace tenure
