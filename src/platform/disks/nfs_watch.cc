#include "platform/disks/nfs_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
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
Result<NfsWatch> NfsWatch::start(uint64_t mount, const fs::path& process) {
  NfsWatch watch;
  watch.statistics_ = process / "mountstats";
  std::ifstream mounts(process / "mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (word_of(line, 0) == std::to_string(mount)) watch.mount_point_ = word_of(line, 4);
  }
  watch.connections_ = watch.connections();
  if (!watch.connections_.empty()) return watch;
  return failure("{} shows no connection to its NFS server: mount it over TCP or RDMA",
                 watch.statistics_.string());
}

// After "device 10.0.1.1:/ mounted on /srv/locks with fstype nfs4", each of the mount's transports
// has a line such as "xprt: tcp 740 1 2 0 0", whose third number counts its connections.
std::map<std::string, std::string> nfs_connections(const fs::path& statistics) {
  std::map<std::string, std::string> counts;
  std::ifstream lines(statistics);
  std::string mount_point;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("device ")) mount_point = word_of(line, 4);
    if (line.starts_with("\txprt:") && word_of(line, 1) != "udp")
      counts[mount_point] += word_of(line, 4) + ' ';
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
