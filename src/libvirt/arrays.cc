#include "libvirt/arrays.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/in_quotes.h"
#include "images/lock_arrays.h"
#include "images/storage.h"
#include "libvirt/images.h"
#include "libvirt/resource.h"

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

LockArrays lock_arrays(const Settings& settings) { return {settings.tenure->disks, settings.root}; }

// Null for a local file. An array with no names is one that this host cannot see.
std::optional<Arrays> arrays_with(const GuestStatus::Disk& disk, const Settings& settings) {
  if (disk.path.empty()) return Arrays{{disk.servers.begin(), disk.servers.end()}};
  Storage storage = settings.storage_of(disk.path);
  if (storage.local) return std::nullopt;
  return storage.arrays.empty() ? Arrays(1) : std::move(storage.arrays);
}

// Unset unless each of those arrays has one.
std::optional<DiskSet> seen_disks(const GuestStatus::Disk& disk, const Settings& settings) {
  const std::optional<Arrays> arrays = arrays_with(disk, settings);
  if (!arrays || !settings.tenure) return std::nullopt;
  return lock_arrays(settings).disks_on_each(*arrays);
}

// Unset if the guest has no <lease>, or one that names no disk.
std::optional<DiskSet> disks_of_leases(const GuestStatus& guest, const Settings& settings) {
  DiskSet disks;
  for (const auto& [lockspace, key, path] : guest.leases) {
    const auto named = disks_of_lease(lease_name(lockspace, key), path, "", settings);
    if (!named) return std::nullopt;
    disks |= *named;
  }
  return disks.any() ? std::optional(disks) : std::nullopt;
}

std::optional<DiskSet> declared_disks(const GuestStatus& guest, const GuestStatus::Disk& disk,
                                      const Settings& settings) {
  if (settings.automatic && !disk.path.empty()) {
    const std::string lease_path = settings.lease_folder + "/" + automatic_key(disk.path);
    return disks_of_lease(automatic_lease(disk.path), lease_path, disk.path, settings);
  }
  const auto by_image =
      disk.image().empty() ? std::nullopt : disks_of_lease(disk.image(), "", "", settings);
  const auto by_leases = disks_of_leases(guest, settings);
  return by_leases ? *by_leases | by_image.value_or(DiskSet()) : by_image;
}

std::optional<DiskSet> known_disks(const GuestStatus& guest, const GuestStatus::Disk& disk,
                                   const Settings& settings) {
  const std::optional<DiskSet> declared = declared_disks(guest, disk, settings);
  return declared ? declared : seen_disks(disk, settings);
}

ImageDisks as_numbers(const std::optional<DiskSet>& disks) {
  if (!disks) return {};
  std::vector<uint32_t> numbers;
  for (uint32_t number = 0; number < disks->size(); ++number) {
    if (disks->test(number)) numbers.push_back(number);
  }
  return numbers;
}

ImageDisks disks_for_element(const GuestStatus& guest, const LeaseRequest& lease,
                             const Settings& settings) {
  DiskSet written;
  bool all_known = !guest.disks.empty();
  for (const GuestStatus::Disk& disk : all_written(guest, settings)) {
    const std::optional<DiskSet> known = known_disks(guest, disk, settings);
    written |= known.value_or(DiskSet());
    all_known = all_known && known;
  }
  ImageDisks named = lease.image_disks;
  if (!named) named = as_numbers(disks_of_lease(lease.name, "", "", settings));
  if (!named) return all_known ? as_numbers(written) : ImageDisks();
  // Another that names none has them all.
  const DiskSet left_out = written & ~disks_of_leases(guest, settings).value_or(written);
  std::ranges::copy(*as_numbers(left_out), std::back_inserter(*named));
  return named;
}

// Neither a path nor a <lease> says anything to a host that has the image by another.
Result<> check_identified(const std::string& path, const Settings& settings) {
  std::error_code missing;
  if (!std::filesystem::exists(path, missing) || !settings.requires_leases ||
      !lacks_identity(path, settings))
    return {};
  return failure("disk {}: {}", in_quotes(path), kHasNoIdentity);
}

}  // namespace

std::vector<GuestStatus::Disk> all_written(const GuestStatus& guest, const Settings& settings) {
  std::vector<GuestStatus::Disk> disks = guest.disks;
  std::ranges::copy_if(guest.firmware, std::back_inserter(disks),
                       [&](const auto& file) { return !settings.storage_of(file.image()).local; });
  return disks;
}

ImageDisks disks_to_write(const GuestStatus& guest, const GuestStatus::Disk& disk,
                          const Settings& settings) {
  return as_numbers(known_disks(guest, disk, settings));
}

ImageDisks disks_to_read(const std::string& image, const Settings& settings) {
  if (!settings.tenure) return ImageDisks::none();
  if (const auto mapped = settings.tenure->image_disks.find(image, "")) return as_numbers(mapped);
  DiskSet disks;
  for (const Storage::Array& array : settings.storage_of(image).arrays)
    disks |= lock_arrays(settings).disks_on(array);
  return as_numbers(disks);
}

ImageDisks disks_for(const GuestStatus& guest, const LeaseRequest& lease,
                     const Settings& settings) {
  if (!is_automatic(lease.name)) return disks_for_element(guest, lease, settings);
  if (lease.image_disks || lease.image.empty()) return lease.image_disks;
  return disks_to_write(guest, {.local = true, .path = lease.image}, settings);
}

Result<> check_drained(const GuestStatus& guest, const GuestStatus::Disk& disk,
                       const Settings& settings) {
  if (Result<> carried = settings.check_name_of(disk.path); !carried) return carried;
  const std::optional<Arrays> arrays = arrays_with(disk, settings);
  if (!arrays) return {};
  if (!settings.tenure) return failure("{}", settings.tenure.error());
  if (Result<> known = check_identified(disk.path, settings); !known) return known;
  const std::string what = in_quotes(disk.image().empty() ? disk.target : disk.image());
  const std::optional<DiskSet> declared = declared_disks(guest, disk, settings);
  for (const Storage::Array& array : *arrays) {
    const DiskSet there = lock_arrays(settings).disks_on(array);
    if (there.none() && !declared) {
      if (array.empty()) {
        return failure(
            "nothing shows which array has disk {}, so a takeover might not wait for its writes. "
            "Say which of Tenure's disks is on that array, under [image_disks] in tenure.toml",
            what);
      }
      return failure(
          "disk {} is on {}, which has none of the disks in tenure.toml, so no takeover would wait "
          "for its writes. Move it. If one of them is on that array after all, say which under "
          "[image_disks]",
          what, fmt::join(array, " or "));
    }
    if (there.any() && declared && (*declared & there).none()) {
      return failure(
          "disk {} is on the array of Tenure's disk {}, but its leases name others, so a takeover "
          "would wait for the wrong array. Correct [image_disks] in tenure.toml, or the lease's "
          "path",
          what, std::countr_zero(there.to_ulong()));
    }
  }
  if (disk.local || settings.tenure->uncounted_queue) return {};
  return failure(
      "disk {} is on QEMU's own connection, whose requests cannot be counted, so a takeover might "
      "not outlast them. Attach it to the host, or set uncounted_queue in tenure.toml",
      what);
}

Result<> check_drained_by_leases(const GuestStatus& guest, const GuestStatus::Disk& disk,
                                 const Settings& settings) {
  const std::optional<DiskSet> named = disks_of_leases(guest, settings);
  const std::optional<DiskSet> needed = known_disks(guest, disk, settings);
  if (named && needed && (*needed & ~*named).none()) return {};
  return failure(
      "disk {} has no identity, and the guest's <lease>s do not name its array, so a takeover "
      "might "
      "not wait for its writes. Name it under [image_names] in tenure.toml",
      in_quotes(disk.image()));
}

Result<> check_drained(const GuestStatus& guest, const Settings& settings) {
  for (const GuestStatus::Disk& disk : all_written(guest, settings)) {
    // It is checked when the driver asks for its lease, which gives its path away.
    const bool comes_later = settings.automatic && disk.local && disk.path.empty();
    const bool waived =
        guest.leases.empty() && !settings.requires_leases && !(settings.automatic && disk.local);
    if (comes_later || waived) continue;
    if (Result<> drained = check_drained(guest, disk, settings); !drained) return drained;
  }
  for (const std::string& image : guest.read_only) {
    if (Result<> carried = settings.check_name_of(image); !carried) return carried;
  }
  return {};
}

}  // namespace tenure::libvirt
