#pragma once

// Which block devices have a file system that may still write to them.

#include <sys/types.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tenure {

// As in "8:16".
std::optional<dev_t> device_number_in(const std::string& text);
// As in "/dev/dm-3".
std::string device_path_of(dev_t device);

struct MountLine {
  dev_t number = 0;  // Its files'.
  std::string type;
  std::string source;
  bool writable = false;
};
// `mountinfo` is the text of that file in /proc.
std::vector<MountLine> parse_mounts(const std::string& mountinfo);

// With those of ext4, XFS, F2FS and Btrfs that have left the table and live on: after a lazy
// unmount, or in a container.
std::set<dev_t> mounted_for_writing(const std::string& mountinfo);
// Blocks until it is read-only, or is unmounted everywhere and has made its last write.
void await_unmount(dev_t device, const std::function<std::string()>& read_mountinfo);

}  // namespace tenure
