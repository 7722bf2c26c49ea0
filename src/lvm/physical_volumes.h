#pragma once

// Where a group lies. A volume is locked before it has a device, and can grow or move under its
// lock. So each lock counts as guarding all of its group's physical volumes.

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tenure/image_disks.h"

namespace tenure::lvm {

struct PhysicalVolumes {
  // From the metadata beside the group's `lvmlock` volume, since another host may have added one.
  // If none has, a `recent` result saves the search of sysfs for their arrays. It may be null.
  static PhysicalVolumes of(const std::string& group, const std::string& lock_volume,
                            const PhysicalVolumes* recent);

  // It changes with each write to them that fails. Unset if Linux does not count those.
  std::optional<std::string> failures() const;

  std::vector<std::filesystem::path>
      devices;                   // Their folders in sysfs. Empty unless all are found.
  std::set<std::string> leases;  // The identity leases of those found, and of what they lie in.
  ImageDisks image_disks;        // Unset unless each one's array is seen to have a disk.
  bool are_unknown = false;      // The group is on block devices, and none was found.
};

}  // namespace tenure::lvm
