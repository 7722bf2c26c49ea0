#include "images/read_only.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cerrno>

#include "platform/disks/mounted_devices.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(dev_t device) {
  return fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
}

}  // namespace

// A logical partition's map may lie on that of its extended partition.
std::vector<BlockDevice> with_partition_maps(const BlockDevice& image) {
  std::vector<BlockDevice> all{image};
  for (size_t next = 0; next < all.size(); ++next) {
    for (const fs::path& holder : entries_of(folder_of(all[next].number) / "holders")) {
      const std::optional<dev_t> number = device_number_in(first_line(holder / "dev"));
      if (number && first_line(holder / "dm/uuid").starts_with("part"))
        all.push_back(BlockDevice::with_number(*number));
    }
  }
  return all;
}

bool is_read_only(dev_t device) { return first_line(folder_of(device) / "ro") == "1"; }

FlagChange::FlagChange(const BlockDevice& device, bool read_only)
    : device_(device),
      read_only_(read_only ? 1 : 0),
      path_(device_path_of(device.number)),
      folder_(folder_of(device.number)) {}

// An open device keeps its number, so the look at sysfs comes after the open.
int FlagChange::make() const {
  const FileDescriptor node(open(path_.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const int error = node ? 0 : errno;
  struct stat status{};
  if (stat(folder_.c_str(), &status) != 0) return errno == ENOENT ? 0 : errno;
  if (status.st_ino != device_.serial) return 0;
  if (error != 0) return error;
  if (fstat(node.get(), &status) != 0 || status.st_rdev != device_.number) return ENODEV;
  return ioctl(node.get(), BLKROSET, &read_only_) == 0 ? 0 : errno;
}

}  // namespace tenure
