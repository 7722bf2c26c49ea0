#include "cli/run/left_mounts.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "base/time.h"
#include "platform/disks/block_paths.h"
#include "platform/small_files.h"

namespace tenure::cli {
namespace {

using Layers = std::vector<std::filesystem::path>;

FileSystems mounted() {
  std::string text;
  std::getline(std::ifstream("/proc/self/mountinfo"), text, '\0');
  return file_systems_in(text);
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
    : named_devices_(std::move(named_devices)), before_(mounted()) {}

FileSystems LeftMounts::newcomers() const {
  FileSystems found = mounted();
  std::erase_if(found, [&](const auto& entry) {
    return before_.contains(entry.first) && !entry.second.is_newer_than(before_.at(entry.first));
  });
  return found;
}

bool LeftMounts::any_writable() const {
  return std::ranges::any_of(newcomers(), [](const auto& entry) { return entry.second.writable; });
}

FileSystems LeftMounts::find(bool may_have_mounted) const {
  FileSystems found = newcomers();
  std::erase_if(found, [&](const auto& entry) {
    return named_devices_.empty()
               ? !may_have_mounted || !entry.second.writable
               : std::ranges::none_of(named_devices_, std::bind_front(is_built_on, entry.first));
  });
  return found;
}

void LeftMounts::await_ends(FileSystems left) {
  for (; !left.empty(); drop_ended(left, mounted())) std::this_thread::sleep_for(100ms);
}

}  // namespace tenure::cli
