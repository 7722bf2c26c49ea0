#include "daemon/holders/bookmarks.h"

#include <fmt/core.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <random>
#include <set>
#include <utility>

#include "platform/procfs.h"

namespace tenure {
namespace {

constexpr const char* kFolder = "/run/tenure-bookmarks";
constexpr uint64_t kNone = 0;

// A copy of a mount namespace has its mounts in another order, so each has its own bookmarks.
std::string start_of_paths() {
  struct stat space{};
  stat("/proc/self/ns/mnt", &space);
  return fmt::format("{}/{}-", std::filesystem::weakly_canonical(kFolder).native(), space.st_ino);
}

uint64_t new_name() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>(kNone + 1)(source);
}

void make_bookmark() {
  const std::string path = start_of_paths() + std::to_string(new_name());
  mkdir(kFolder, 0755);
  if (mkdir(path.c_str(), 0755) == 0 &&
      mount("tenure", path.c_str(), "ramfs", MS_RDONLY, nullptr) != 0)
    rmdir(path.c_str());
}

// The first after each device's oldest mount. One that comes just after another dates nothing,
// and never will, so it is removed.
std::map<dev_t, uint64_t> first_bookmarks() {
  const std::string start = start_of_paths();
  std::map<dev_t, uint64_t> first;
  std::set<uint64_t> passed;
  std::vector<dev_t> since_last;
  for (const MountLine& line : parse_mounts(procfs::text_of("/proc/self/mountinfo"))) {
    if (const std::optional<dev_t> device = device_of(line)) since_last.push_back(*device);
    if (!line.point.starts_with(start)) continue;
    uint64_t name = kNone;
    std::from_chars(&line.point[start.size()], line.point.data() + line.point.size(), name);
    if (!passed.insert(name).second) continue;  // A bind mount has copied it.
    if (since_last.empty() && umount2(line.point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0)
      rmdir(line.point.c_str());
    for (const dev_t device : std::exchange(since_last, {})) first.emplace(device, name);
  }
  for (const dev_t device : since_last) first.emplace(device, kNone);
  return first;
}

bool is_undated(const FileSystems::value_type& entry) {
  return entry.second.serial == 0 && entry.second.oldest_mount == 0;
}

}  // namespace

void add_bookmarks(FileSystems& mounted) {
  if (std::ranges::none_of(mounted, is_undated)) return;
  std::map<dev_t, uint64_t> first = first_bookmarks();
  const auto needs_one = [&](const auto& entry) {
    return is_undated(entry) && first.contains(entry.first) && first.at(entry.first) == kNone;
  };
  if (std::ranges::any_of(mounted, needs_one)) {
    make_bookmark();
    first = first_bookmarks();
  }
  for (auto& entry : mounted) {
    if (is_undated(entry) && first.contains(entry.first))
      entry.second.oldest_mount = needs_one(entry) ? new_name() : first.at(entry.first);
  }
}

}  // namespace tenure
