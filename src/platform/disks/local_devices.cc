#include "platform/disks/local_devices.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "platform/disks/block_paths.h"
#include "platform/disks/mounted_devices.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// The path of a file that is open is in the kernel's cache.
bool is_local_file(const std::string& path) {
  static const std::set<std::string> kKinds{"ext2", "ext3", "ext4", "xfs", "btrfs", "tmpfs"};
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  const FileDescriptor file(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  struct statx node{};
  if (!file || statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &node) != 0)
    return false;
  const auto has_it = [&](const MountLine& mount) {
    return mount.number == makedev(node.stx_dev_major, node.stx_dev_minor) &&
           kKinds.contains(mount.type);
  };
  std::ostringstream mounts;
  mounts << std::ifstream("/proc/self/mountinfo").rdbuf();
  return S_ISREG(node.stx_mode) && std::ranges::any_of(parse_mounts(mounts.str()), has_it);
}

bool is_local_bus(const std::string& name) {
  return name.starts_with("ata") || name.starts_with("usb") || name == "mmc_host";
}

// One that is built on others is judged by those. DRBD also has a copy on another host.
bool is_local_layer(const fs::path& layer) {
  const std::string name = layer.filename();
  if (!entries_of(layer / "slaves").empty()) return !name.starts_with("drbd");
  if (name.starts_with("loop")) return is_local_file(first_line(layer / "loop/backing_file"));
  if (name.starts_with("nvme")) return first_line(layer / "device/transport") == "pcie";
  std::error_code no_hardware;
  return name.starts_with("zram") || name.starts_with("ram") ||
         std::ranges::any_of(canonical(layer / "device", no_hardware), is_local_bus);
}

}  // namespace

bool is_local_device(const fs::path& device) {
  const std::vector<fs::path> layers = stack_of(device);
  return !layers.empty() && std::ranges::all_of(layers, is_local_layer);
}

// A path outside /dev could block on a file server.
bool looks_local(const std::string& lock_disk) {
  struct stat node{};
  if (lock_disk.starts_with("/dev/") && stat(lock_disk.c_str(), &node) == 0 &&
      S_ISBLK(node.st_mode))
    return is_local_device(
        fmt::format("/sys/dev/block/{}:{}", major(node.st_rdev), minor(node.st_rdev)));
  return lock_disk.find("://") == std::string::npos ||
         lock_disk.find("+unix://") != std::string::npos;
}

}  // namespace tenure
