#pragma once

// Where a group lies. A volume is locked before it has a device, and can grow or move under its
// lock. So each lock counts as guarding all of its group's physical volumes.

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lvm/lun_list.h"
#include "lvm/lun_note.h"
#include "tenure/image_disks.h"

namespace tenure::lvm {

struct PhysicalVolumes {
  // From the metadata beside the group's `lvmlock` volume, since another host may have added one.
  // If none has, and the `last` result is recent, that saves the search of sysfs for their arrays.
  static PhysicalVolumes of(const std::string& group, const std::string& lock_volume,
                            const PhysicalVolumes& last, bool is_recent = true);

  // Brings the group's LunList up to date, under the metadata's exclusive lock. True if it wrote.
  bool publish(const std::string& lock_volume) const;

  // It changes with each write to them that fails. Unset if Linux does not count those.
  std::optional<std::string> failures() const;

  // By UUID, their folders in sysfs: none if one is not found, and several if it may be a snapshot.
  std::map<std::string, std::set<std::filesystem::path>> devices;
  // What a host with volumes shares: the identity leases of those and of what they lie in, and the
  // marks that keep out their sharers. For one that is not found, they are from the list.
  std::set<std::string> leases;
  LeasesByUuid leases_by_uuid;     // All that each has ever had.
  std::set<std::string> departed;  // The leases of those that have left the group.
  ImageDisks image_disks;          // Unset unless each one's array is seen to have a disk.
  bool are_unknown = false;        // The group is on block devices, and none was found.
  std::optional<LunList> list;     // Unset if it could not be read.
};

// What a host shares to guard the devices that have those folders in sysfs.
std::set<std::string> leases_of_devices(const std::set<std::filesystem::path>& folders);

// With no dashes. Empty if sysfs does not show it.
std::string uuid_of_group(const std::string& lock_volume);

}  // namespace tenure::lvm
