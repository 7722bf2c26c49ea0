#pragma once

// Which block devices have a file system, with its caches and its writes to come.

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tenure {

// As in "8:16".
std::optional<dev_t> device_number_in(const std::string& text);
// As in "/dev/dm-3".
std::string device_path_of(dev_t device);

// Whether it is `base`, a partition of it, or a volume or a loop device on one of those.
// `device_at` says which a loop device's file is, if any.
bool is_built_on(dev_t device, dev_t base, std::optional<dev_t> (*device_at)(const std::string&));

struct MountLine {
  dev_t number = 0;  // Its files'.
  std::string type;
  std::string source;
  bool writable = false;
  std::string point;  // Escaped.
};
// `mountinfo` is the text of that file in /proc.
std::vector<MountLine> parse_mounts(const std::string& mountinfo);
// Unset if it is on no block device.
std::optional<dev_t> device_of(const MountLine& mount);

struct FileSystem {
  uint64_t serial = 0;  // Differs each time that its device is mounted afresh. 0 if it is unknown.
  bool writable = false;
  bool unseen = false;  // Nothing shows whether it is writable, so `writable` is set.
  // Stands in for `serial`, if it is known. The file system can outlive that mount.
  uint64_t oldest_mount = 0;

  bool operator==(const FileSystem&) const = default;
  bool is_surely_writable() const { return writable && !unseen; }
  // Whether it may have been mounted afresh since, or made writable.
  bool is_newer_than(const FileSystem& earlier) const {
    return serial != earlier.serial || oldest_mount != earlier.oldest_mount ||
           (writable && !earlier.is_surely_writable());
  }
};
using FileSystems = std::map<dev_t, FileSystem>;

// With those of ext4, XFS, F2FS, EROFS and Btrfs that have left the table and live on: after a lazy
// unmount, or in a container.
FileSystems file_systems_in(const std::string& mountinfo);
// A file system has its device to itself until its last write, when nothing else shows it any more.
// This makes only system calls, which a stalled device can block.
bool is_unclaimed(const char* device_path);
// Takes out those that are unmounted everywhere, and have made their last write.
void drop_ended(FileSystems& awaited, const FileSystems& mounted,
                bool (*unclaimed)(const char* device_path) = is_unclaimed);

}  // namespace tenure
