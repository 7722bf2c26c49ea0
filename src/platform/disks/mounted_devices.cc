#include "platform/disks/mounted_devices.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <map>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Btrfs numbers its files apart from its devices. A source outside /dev could be on a file server.
std::optional<dev_t> device_of(const MountLine& mount) {
  struct stat node{};
  if (major(mount.number) != 0) return mount.number;
  if (mount.source.starts_with("/dev/") && stat(mount.source.c_str(), &node) == 0 &&
      S_ISBLK(node.st_mode))
    return node.st_rdev;
  return std::nullopt;
}

// Whether each is writable. Nothing shows that for one that is not in the table.
std::map<dev_t, bool> mounted(const std::string& mountinfo) {
  std::map<dev_t, bool> writable;
  for (const MountLine& mount : parse_mounts(mountinfo)) {
    if (const auto device = device_of(mount)) writable[*device] |= mount.writable;
  }
  std::vector<fs::path> folders{"/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/f2fs"};
  for (const fs::path& pool : entries_of("/sys/fs/btrfs")) folders.push_back(pool / "devices");
  for (const fs::path& folder : folders) {
    for (const fs::path& entry : entries_of(folder)) {
      const auto device =
          device_number_in(first_line("/sys/class/block" / entry.filename() / "dev"));
      if (device) writable.try_emplace(*device, true);
    }
  }
  return writable;
}

// A file system has its device to itself until its last write, when nothing else shows it any more.
bool is_claimed(dev_t device) {
  const FileDescriptor claim(
      open(device_path_of(device).c_str(), O_RDONLY | O_EXCL | O_NONBLOCK | O_CLOEXEC));
  return !claim && errno == EBUSY;
}

}  // namespace

std::optional<dev_t> device_number_in(const std::string& text) {
  std::istringstream words(text);
  uint32_t high = 0;
  uint32_t low = 0;
  char colon = 0;
  if (words >> high >> colon >> low && colon == ':') return makedev(high, low);
  return std::nullopt;
}

std::string device_path_of(dev_t device) {
  std::error_code gone;
  const fs::path link = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  return "/dev" / read_symlink(link, gone).filename();
}

// A line is "36 35 8:1 / /boot rw,noatime shared:1 - ext4 /dev/sda1 rw".
std::vector<MountLine> parse_mounts(const std::string& mountinfo) {
  std::vector<MountLine> mounts;
  std::istringstream lines(mountinfo);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string word;
    words >> word >> word >> word;
    MountLine& mount = mounts.emplace_back(device_number_in(word).value_or(0));
    while (words >> word && word != "-") {
    }
    words >> mount.type >> mount.source >> word;
    mount.writable = word.starts_with("rw");
  }
  return mounts;
}

std::set<dev_t> mounted_for_writing(const std::string& mountinfo) {
  std::set<dev_t> devices;
  for (const auto& [device, writable] : mounted(mountinfo)) {
    if (writable) devices.insert(device);
  }
  return devices;
}

void await_unmount(dev_t device, const std::function<std::string()>& read_mountinfo) {
  for (;; std::this_thread::sleep_for(100ms)) {
    const std::map<dev_t, bool> writable = mounted(read_mountinfo());
    if (writable.contains(device) ? !writable.at(device) : !is_claimed(device)) return;
  }
}

}  // namespace tenure
