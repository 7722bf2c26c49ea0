#include "libvirt/arrays.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <regex>

#include "base/in_quotes.h"
#include "libvirt/resource.h"
#include "libvirt/storage.h"

namespace tenure::libvirt {
namespace {

using Arrays = std::vector<Storage::Array>;

// As the daemon will have it: a lease's own path overrides the map.
std::optional<DiskSet> disks_of_lease(const std::string& name, const std::string& lease_path,
                                      const std::string& image, const Settings& settings) {
  const auto numbers = image_disks_at(lease_path).value_or(std::nullopt);
  if (!numbers)
    return settings.tenure ? settings.tenure->image_disks.find(name, image) : std::nullopt;
  DiskSet disks;
  for (const uint32_t number : *numbers) {
    if (number < disks.size()) disks.set(number);
  }
  return disks;
}

Arrays arrays_of_address(const std::string& address, const Settings& settings) {
  if (address.starts_with('/')) return arrays_of(address, settings.root);
  const std::regex server(R"(^nbd://(?:\[([^\]]+)\]|([^:/]+))|socket=(.+))");
  std::smatch found;
  if (!std::regex_search(address, found, server)) return {};
  return {{found.str(1) + found.str(2) + found.str(3)}};
}

DiskSet disks_on(const Storage::Array& array, const Settings& settings) {
  const auto is_same = [&](const Storage::Array& other) {
    return std::ranges::find_first_of(array, other) != array.end();
  };
  DiskSet disks;
  for (size_t i = 0; i < std::min(settings.tenure->disks.size(), disks.size()); ++i)
    disks[i] = std::ranges::any_of(arrays_of_address(settings.tenure->disks[i], settings), is_same);
  return disks;
}

}  // namespace

std::optional<DiskSet> declared_disks(const GuestStatus& guest, const GuestStatus::Disk& disk,
                                      const Settings& settings) {
  if (settings.automatic && !disk.path.empty()) {
    const std::string lease_path = settings.lease_folder + "/" + automatic_key(disk.path);
    return disks_of_lease(automatic_lease(disk.path), lease_path, disk.path, settings);
  }
  const auto by_path =
      disk.path.empty() ? std::nullopt : disks_of_lease(disk.path, "", "", settings);
  DiskSet disks = by_path.value_or(DiskSet());
  for (const auto& [lockspace, key, path] : guest.leases) {
    const auto named = disks_of_lease(lease_name(lockspace, key), path, "", settings);
    if (!named) return by_path;  // It may be the one that is meant for this disk.
    disks |= *named;
  }
  return disks.any() ? std::optional(disks) : std::nullopt;
}

DiskSet disks_with(const std::string& image, const Settings& settings) {
  if (!settings.tenure) return {};
  if (const auto mapped = settings.tenure->image_disks.find(image, "")) return *mapped;
  DiskSet disks;
  for (const Storage::Array& array : storage_of(image, settings.root).arrays)
    disks |= disks_on(array, settings);
  return disks;
}

Result<> check_drained(const GuestStatus& guest, const GuestStatus::Disk& disk,
                       const Settings& settings) {
  Arrays arrays{{disk.servers.begin(), disk.servers.end()}};
  if (disk.local)
    arrays = disk.path.empty() ? Arrays() : storage_of(disk.path, settings.root).arrays;
  if (!arrays.empty() && !settings.tenure) return failure("{}", settings.tenure.error());
  const std::string what = in_quotes(disk.local ? disk.path : disk.target);
  const std::optional<DiskSet> declared = declared_disks(guest, disk, settings);
  for (const Storage::Array& array : arrays) {
    const DiskSet there = disks_on(array, settings);
    if (there.none() && !declared) {
      return failure(
          "disk {} is on {}, which has none of the disks in tenure.toml, so no takeover would wait "
          "for its writes. Move it. If one of them is on that array after all, say which under "
          "[image_disks]",
          what, array.empty() ? "a server" : fmt::to_string(fmt::join(array, " or ")));
    }
    if (there.any() && declared && (*declared & there).none()) {
      return failure(
          "disk {} is on the array of Tenure's disk {}, but its leases name others, so a takeover "
          "would wait for the wrong array. Correct [image_disks] in tenure.toml, or the lease's "
          "path",
          what, std::countr_zero(there.to_ulong()));
    }
  }
  return {};
}

Result<> check_drained(const GuestStatus& guest, const Settings& settings) {
  for (const GuestStatus::Disk& disk : guest.disks) {
    if (guest.leases.empty() && !(settings.automatic && disk.local)) continue;
    if (Result<> drained = check_drained(guest, disk, settings); !drained) return drained;
  }
  return {};
}

}  // namespace tenure::libvirt
