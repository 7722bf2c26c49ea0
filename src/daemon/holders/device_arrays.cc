#include "daemon/holders/device_arrays.h"

#include <sys/stat.h>

#include <algorithm>

#include "daemon/holders/block_devices.h"
#include "platform/disks/block_paths.h"
#include "platform/disks/local_devices.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Empty for a local adapter, which can have several arrays behind it.
fs::path session_of(const fs::path& path) {
  std::error_code gone;
  if (path.filename().string().starts_with("nvme")) return canonical(path / "device", gone);
  const fs::path transport = transport_of(path);
  return is_iscsi(path) || transport.filename().string().starts_with("rport-") ? transport : "";
}

DiskSet disks_through(const fs::path& session, const std::vector<fs::path>& lock_disks) {
  DiskSet disks;
  for (size_t disk = 0; disk < lock_disks.size() && !session.empty(); ++disk) {
    disks[disk] = !lock_disks[disk].empty() &&
                  std::ranges::count(paths_of(lock_disks[disk]), session, session_of) != 0;
  }
  return disks;
}

}  // namespace

std::optional<DiskSet> disks_beside(const fs::path& device,
                                    const std::vector<fs::path>& lock_disks) {
  const auto is_pathless = [](const fs::path& layer) {
    return procfs::listing_of(layer / "slaves").empty() && paths_of(layer).empty();
  };
  if (std::ranges::any_of(stack_of(device), is_pathless)) return std::nullopt;
  DiskSet disks;
  for (const fs::path& path : paths_of(device)) {
    const DiskSet there = disks_through(session_of(path), lock_disks);
    if (there.none()) return std::nullopt;
    disks |= there;
  }
  return disks.any() ? std::optional(disks) : std::nullopt;
}

DeviceArrays::DeviceArrays(const LockDisks& lock_disks, const ImageMap& map)
    : arrays_(lock_disks.arrays()), named_(named_drives(map.names, "/")) {
  for (const std::string& address : lock_disks.addresses()) {
    const std::optional<dev_t> number = block_devices::number_at(address);
    lock_disks_.push_back(number ? block_devices::folder_of(*number) : "");
    looks_deceive_ |= looks_local(address);
  }
  struct stat top{};
  stat("/dev", &top);
  for (std::vector<fs::path> unvisited{"/dev"}; !unvisited.empty() && !map.patterns.empty();) {
    const fs::path path = std::move(unvisited.back());
    unvisited.pop_back();
    struct stat entry{};
    if (lstat(path.c_str(), &entry) != 0) continue;
    if (S_ISDIR(entry.st_mode) && entry.st_dev == top.st_dev)
      std::ranges::move(procfs::listing_of(path), std::back_inserter(unvisited));
    const std::optional<DiskSet> disks = map.find(path, "");
    if (const auto number = disks ? block_devices::number_at(path) : std::nullopt)
      mapped_[*number] |= *disks;
  }
}

DiskSet DeviceArrays::known_for(dev_t device) const {
  DiskSet known = disks_beside(block_devices::folder_of(device), lock_disks_).value_or(DiskSet());
  if (const auto mapped = mapped_.find(device); mapped != mapped_.end()) known |= mapped->second;
  return known;
}

bool DeviceArrays::is_on_none_of(DiskSet disks, dev_t device) const {
  const DiskSet known = known_for(device);
  return arrays_.knows(disks) && known.any() && (known & disks).none();
}

bool DeviceArrays::is_local(dev_t device) const {
  const fs::path folder = block_devices::folder_of(device);
  return !mapped_.contains(device) &&
         ((!looks_deceive_ && is_local_device(folder)) ||
          (!named_.empty() && storage_of_device(folder, named_).local));
}

}  // namespace tenure
