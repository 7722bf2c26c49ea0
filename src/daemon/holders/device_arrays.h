#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/image_map.h"
#include "images/storage.h"
#include "platform/disks/lock_disks.h"

namespace tenure {

// Which of the lock disks share an array with each of this host's block devices, as things stand
// when it is made. The map says so, or a session that leads to both.
class DeviceArrays {
 public:
  // It lists all of /dev, and throws std::system_error if it cannot.
  DeviceArrays(const LockDisks& lock_disks, const ImageMap& map);

  // None if nothing shows the device's array.
  DiskSet known_for(dev_t device) const;
  // False if nothing shows the device's array, or if one of a lease's `disks` has left.
  bool is_on_none_of(DiskSet disks, dev_t device) const;
  // Whether no other host can reach it. If a lock disk looks local, the hosts share such things,
  // and only [image_names] can say so.
  bool is_local(dev_t device) const;

 private:
  ImageArrays arrays_;
  bool looks_deceive_ = false;
  std::map<dev_t, DiskSet> mapped_;
  NamedDrives named_;
  std::vector<std::filesystem::path> lock_disks_;  // In sysfs, or empty for any other kind.
};

// The part about sessions, for folders in sysfs. Unset unless each of the device's paths has one.
std::optional<DiskSet> disks_beside(const std::filesystem::path& device,
                                    const std::vector<std::filesystem::path>& lock_disks);

}  // namespace tenure
