#include "platform/disks/nfs_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Counted from 0. Empty if there are too few.
std::string word_of(const std::string& line, int place) {
  std::istringstream words(line);
  std::string word;
  for (int skipped = 0; skipped < place; ++skipped) words >> word;
  return words >> word ? word : "";
}

std::string option_of(const std::string& options, const std::string& name) {
  std::istringstream list(options);
  for (std::string option; std::getline(list, option, ',');) {
    if (option.starts_with(name + '=')) return option.substr(name.size() + 1);
  }
  return "";
}

// As in "WRITE: 9 9 0 41 12 1 5 7 0": the requests that have ended, how often they were sent, their
// timeouts, and last their errors. Empty for any other line.
std::string failed_writes_in(const std::string& line) {
  constexpr auto kWrites =
      std::to_array<std::string_view>({"WRITE:", "COMMIT:", "SETATTR:", "ALLOCATE:", "DEALLOCATE:",
                                       "ZERO_RANGE:", "COPY:", "CLONE:"});
  const size_t first = line.find_first_not_of(" \t");
  const auto is_kind = [&](std::string_view kind) {
    return line.compare(first, kind.size(), kind) == 0;
  };
  if (first == std::string::npos || std::ranges::none_of(kWrites, is_kind)) return "";
  std::istringstream words(line.substr(line.find(':') + 1));
  std::array<uint64_t, 9> counts{};
  for (uint64_t& count : counts) words >> count;
  return words ? fmt::format("{} {} {}, ", counts[1] - counts[0], counts[2], counts[8]) : "";
}

void add_folders(const fs::path& path, int links_left, std::vector<fs::path>& folders) {
  std::error_code ignored;
  fs::path reached = path.root_path();
  for (const fs::path& name : path.relative_path()) {
    const fs::path folder = canonical(reached, ignored);
    struct statfs system{};
    if (statfs(folder.c_str(), &system) == 0 && system.f_type == NFS_SUPER_MAGIC &&
        std::ranges::count(folders, folder) == 0) {
      folders.push_back(folder);
    }
    reached /= name;
    if (links_left > 0 && is_symlink(reached, ignored))
      add_folders(folder / read_symlink(reached, ignored), links_left - 1, folders);
  }
}

}  // namespace

// As in "41 28 0:45 / /srv/locks rw,relatime - nfs4 10.0.1.1:/ rw".
std::string mount_point_of(uint64_t mount, const fs::path& process) {
  std::ifstream mounts(process / "mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (line.starts_with(std::to_string(mount) + ' ')) return word_of(line, 4);
  }
  return "";
}

Result<NfsWatch> NfsWatch::start(uint64_t mount, const fs::path& process) {
  NfsWatch watch;
  watch.statistics_ = process / "mountstats";
  watch.mount_point_ = mount_point_of(mount, process);
  watch.connections_ = watch.connections();
  if (!watch.connections_.empty()) return watch;
  return failure("{} shows no connection to its NFS server: mount it over TCP or RDMA",
                 watch.statistics_.string());
}

// After "device 10.0.1.1:/ mounted on /srv/locks with fstype nfs4" come "opts: rw,vers=4.2,..."
// and, for each of the mount's transports, a line such as "xprt: tcp 740 1 2 0 0 9 9 0 9 0 2".
std::multimap<std::string, NfsMount> nfs_mounts(const fs::path& statistics) {
  std::multimap<std::string, NfsMount> mounts;
  auto last = mounts.end();
  std::ifstream lines(statistics);
  std::string device;
  std::string options;
  std::string layout;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("device ")) {
      device = line;
      layout.clear();
      last = mounts.end();
    }
    if (line.starts_with("\topts:")) options = word_of(line, 1);
    // It ends with "pnfs=not configured", or as in "pnfs=LAYOUT_FLEX_FILES".
    if (line.starts_with("\tnfsv4:")) layout = option_of(word_of(line, 1), "pnfs");
    if (last != mounts.end()) last->second.failed_writes += failed_writes_in(line);
    if (!line.starts_with("\txprt:")) continue;
    if (last == mounts.end()) last = mounts.emplace(word_of(device, 4), NfsMount());
    NfsMount& mount = last->second;
    const std::string source = word_of(device, 1);
    mount.server = source.substr(0, source.find(":/"));
    mount.version = option_of(options, "vers");
    mount.read_only = options.starts_with("ro,");
    mount.is_parallel = !layout.empty() && layout != "not";
    NfsMount::Transport& transport =
        mount.transports.emplace_back(word_of(line, 1), word_of(line, 2), word_of(line, 4));
    if (transport.protocol == "tcp") std::istringstream(word_of(line, 12)) >> transport.most_slots;
  }
  return mounts;
}

std::map<std::string, std::string> nfs_connections(const fs::path& statistics) {
  std::map<std::string, std::string> counts;
  for (const auto& [mount_point, mount] : nfs_mounts(statistics)) {
    for (const NfsMount::Transport& transport : mount.transports) {
      if (transport.protocol != "udp") counts[mount_point] += transport.connections + ' ';
    }
  }
  return counts;
}

std::vector<fs::path> nfs_folders_of(const fs::path& path) {
  constexpr int kMostLinks = 8;
  std::vector<fs::path> folders;
  std::error_code ignored;
  add_folders(absolute(path, ignored), kMostLinks, folders);
  return folders;
}

bool refresh_folder(const fs::path& folder) {
  struct statx facts{};
  return statx(AT_FDCWD, folder.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME | STATX_CTIME, &facts) ==
         0;
}

}  // namespace tenure
