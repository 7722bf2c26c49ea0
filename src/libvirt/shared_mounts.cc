#include "libvirt/shared_mounts.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/images.h"
#include "platform/disks/mounted_devices.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// Its own identity, and those of what it lies in.
std::set<std::string> identities_under(const std::string& device, const Settings& settings) {
  Storage storage = settings.storage_of(device);
  if (!storage.identity.empty()) storage.wholes.insert(storage.identity);
  return std::move(storage.wholes);
}

bool lies_with_the_system(const std::string& device, const Settings& settings) {
  std::vector<std::string> files{"/", "/usr", "/etc", "/boot", "/var/lib", "/var/log"};
  std::ranges::copy(settings.tenure->disks, std::back_inserter(files));
  const std::set<std::string> own = identities_under(device, settings);
  return std::ranges::any_of(files, [&](const std::string& file) {
    const std::string source = file.starts_with('/') ? mount_of(file, settings.root).source : "";
    if (!source.starts_with("/dev/")) return false;
    std::set<std::string> theirs = identities_under(source, settings);
    for (const fs::path& other : rest_of_btrfs(source, settings.root))
      theirs.merge(identities_under("/dev" / other.filename(), settings));
    return std::ranges::find_first_of(own, theirs) != own.end();
  });
}

std::string path_in_map(const std::string& device, const ImageMap& map) {
  for (const fs::path& name : map.patterns.empty() ? std::vector<fs::path>() : names_in_dev()) {
    std::error_code gone;
    if (map.find(name, "") && fs::canonical(name, gone) == fs::canonical(device, gone)) return name;
  }
  return device;
}

}  // namespace

std::optional<std::string> path_if_shared(const std::string& device, const Settings& settings) {
  if (!settings.tenure || folder_of_device(device, settings.root).empty() ||
      settings.storage_of(device).identity.empty() || lies_with_the_system(device, settings))
    return std::nullopt;
  std::string path = path_in_map(device, settings.tenure->image_disks);
  if (!disks_to_write({}, {.local = true, .path = path}, settings)) return std::nullopt;
  return path;
}

std::vector<SharedMount> shared_mounts(const Settings& settings) {
  std::string table;
  std::getline(std::ifstream("/proc/self/mountinfo"), table, '\0');
  FileSystems mounted = file_systems_in(table);
  mounted.merge(second_devices_of_host());
  std::vector<SharedMount> found;
  for (const auto& [number, file_system] : mounted) {
    const std::optional<std::string> path = path_if_shared(device_path_of(number), settings);
    if (!path) continue;
    const std::vector<Mount> mounts = mounts_on(*path, settings.root);
    found.push_back({*path, file_system.writable,
                     !mounts.empty() && std::ranges::all_of(mounts, is_cluster_file_system)});
  }
  return found;
}

}  // namespace tenure::libvirt
