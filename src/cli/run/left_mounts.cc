#include "cli/run/left_mounts.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <thread>

#include "base/time.h"
#include "daemon/holders/ledger.h"
#include "images/location.h"
#include "images/stacks.h"

namespace tenure::cli {
namespace {

FileSystems mounted() {
  std::string text;
  std::getline(std::ifstream("/proc/self/mountinfo"), text, '\0');
  return file_systems_in(text);
}

std::optional<dev_t> device_at(const std::string& path) {
  struct stat node{};
  if (stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode)) return node.st_rdev;
  return std::nullopt;
}

bool is_on(dev_t device, const std::string& named) {
  const std::optional<dev_t> base = device_at(named);
  return base && is_built_on(device, *base, device_at);
}

bool is_on_image(dev_t device, const std::string& image) {
  const std::optional<dev_t> base = device_at(image);
  return base && devices_over(*base).contains(device);
}

ledger::Id own_ledger() {
  constexpr std::string_view kV2 = "0::";
  const std::vector<Mount> mounts = all_mounts("/");
  const auto hierarchy = std::ranges::find(mounts, "cgroup2", &Mount::kind);
  std::ifstream lines("/proc/self/cgroup");
  for (std::string line; hierarchy != mounts.end() && std::getline(lines, line);) {
    if (line.starts_with(kV2)) return ledger::find(hierarchy->folder + line.substr(kV2.size()));
  }
  return 0;
}

}  // namespace

LeftMounts::LeftMounts(std::set<std::string> named_devices)
    : named_devices_(std::move(named_devices)), before_(mounted()) {
  // Most users can see into no container. The daemon judges those that stay out of sight.
  for (auto& [device, file_system] : before_) file_system.unseen = false;
}

LeftMounts LeftMounts::on_images(std::set<std::string> images) {
  LeftMounts mounts(std::move(images));
  mounts.only_images_ = true;
  return mounts;
}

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
               : std::ranges::none_of(
                     named_devices_,
                     std::bind_front(only_images_ ? is_on_image : is_on, entry.first));
  });
  return found;
}

bool LeftMounts::has_mounted_any(const FileSystems& left) const try {
  const ledger::Entries own = ledger::read(own_ledger());
  return std::ranges::any_of(left, [&](const auto& entry) {
    const auto& opens = entry.second.writable ? own.opened : own.read;
    return opens.contains(entry.first) && opens.at(entry.first) > began_;
  });
} catch (const std::system_error&) {
  return false;
}

void LeftMounts::await_ends(FileSystems left) {
  for (; !left.empty(); drop_ended(left, mounted())) std::this_thread::sleep_for(100ms);
}

std::vector<uint64_t> numbers_of(const std::set<std::string>& devices) {
  std::vector<uint64_t> numbers;
  for (const std::string& path : devices) {
    if (const std::optional<dev_t> number = device_at(path)) numbers.push_back(*number);
  }
  return numbers;
}

}  // namespace tenure::cli
