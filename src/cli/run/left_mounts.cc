#include "cli/run/left_mounts.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "platform/disks/block_paths.h"
#include "platform/disks/mounted_devices.h"
#include "platform/small_files.h"

namespace tenure::cli {
namespace {

using Layers = std::vector<std::filesystem::path>;

std::string mountinfo() {
  std::string text;
  std::getline(std::ifstream("/proc/self/mountinfo"), text, '\0');
  return text;
}

Layers layers_of(dev_t device) {
  return stack_of(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)));
}

// Empty if it is no block device.
Layers layers_of(const std::string& path) {
  struct stat node{};
  return stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode) ? layers_of(node.st_rdev)
                                                                 : Layers();
}

bool is_built_on(dev_t device, const std::string& named) {
  Layers layers = layers_of(device);
  for (size_t next = 0; next < layers.size(); ++next) {
    const std::string file = first_line(layers[next] / "loop/backing_file");
    std::ranges::move(layers_of(file), std::back_inserter(layers));
  }
  const Layers own = layers_of(named);
  return !own.empty() && std::ranges::count(layers, own.front()) != 0;
}

}  // namespace

LeftMounts::LeftMounts(std::set<std::string> named_devices)
    : named_devices_(std::move(named_devices)), before_(mounted_for_writing(mountinfo())) {}

std::set<dev_t> LeftMounts::newcomers() const {
  std::set<dev_t> devices = mounted_for_writing(mountinfo());
  std::erase_if(devices, [&](dev_t device) { return before_.contains(device); });
  return devices;
}

std::set<dev_t> LeftMounts::find(bool may_have_mounted) const {
  std::set<dev_t> devices = newcomers();
  std::erase_if(devices, [&](dev_t device) {
    return named_devices_.empty()
               ? !may_have_mounted
               : std::ranges::none_of(named_devices_, std::bind_front(is_built_on, device));
  });
  return devices;
}

void LeftMounts::await_end(dev_t device) { await_unmount(device, mountinfo); }

}  // namespace tenure::cli
