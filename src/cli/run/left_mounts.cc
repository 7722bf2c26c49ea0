#include "cli/run/left_mounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <memory>

#include "platform/disks/block_paths.h"
#include "platform/file_descriptor.h"

namespace tenure::cli {
namespace {

std::map<std::string, bool> mounted_sources() {
  std::map<std::string, bool> writable;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  while (const mntent* mount = table ? getmntent(table.get()) : nullptr) {
    if (mount->mnt_fsname[0] == '/')
      writable[mount->mnt_fsname] |= hasmntopt(mount, MNTOPT_RW) != nullptr;
  }
  return writable;
}

// Empty if it is no block device.
std::vector<std::filesystem::path> layers_of(const std::string& device) {
  struct stat node{};
  if (stat(device.c_str(), &node) != 0 || !S_ISBLK(node.st_mode)) return {};
  return stack_of(fmt::format("/sys/dev/block/{}:{}", major(node.st_rdev), minor(node.st_rdev)));
}

}  // namespace

LeftMounts::LeftMounts(std::set<std::string> named_devices)
    : named_devices_(std::move(named_devices)), before_(mounted_sources()) {}

std::set<std::string> LeftMounts::newcomers() const {
  std::set<std::string> sources;
  for (const auto& [source, writable] : mounted_sources()) {
    if (writable && !(before_.contains(source) && before_.at(source))) sources.insert(source);
  }
  return sources;
}

std::set<std::string> LeftMounts::find(bool may_have_mounted) const {
  std::set<std::string> devices = newcomers();
  std::erase_if(devices, [&](const std::string& source) {
    return named_devices_.empty() ? !may_have_mounted || layers_of(source).empty()
                                  : !is_on_a_named_device(source);
  });
  return devices;
}

bool LeftMounts::is_on_a_named_device(const std::string& device) const {
  const auto layers = layers_of(device);
  return std::ranges::any_of(named_devices_, [&](const std::string& named) {
    const auto own = layers_of(named);
    return !own.empty() && std::ranges::count(layers, own.front()) != 0;
  });
}

// A mount leaves the table before its last writes, and long before them if it is unmounted lazily
// or lives on in a container. It claims its device until then.
bool LeftMounts::still_writes(const std::string& device) const {
  const auto mounted = mounted_sources();
  if (mounted.contains(device)) return mounted.at(device);
  const FileDescriptor claim(open(device.c_str(), O_RDONLY | O_EXCL | O_NONBLOCK | O_CLOEXEC));
  return !claim && errno == EBUSY;
}

}  // namespace tenure::cli
