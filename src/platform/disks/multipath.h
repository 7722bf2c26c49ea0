#pragma once

#include <filesystem>

#include "platform/disks/designators.h"

namespace tenure {

// What root can ask of dm-multipath and its SCSI paths. Each is named by its folder in sysfs, and
// each call may block.
class Multipath {
 public:
  virtual ~Multipath() = default;

  // Asks the array. `owner` has the WWID that the path should have: its map, or else itself.
  virtual Leads leads(const std::filesystem::path& owner, const std::filesystem::path& path) const;
  // Keeps the map off the path. multipathd then rechecks its WWID.
  virtual void fail(const std::filesystem::path& map, const std::filesystem::path& path) const;
  // Lets the map use the path. multipathd fails it again if it disagrees.
  virtual void reinstate(const std::filesystem::path& map, const std::filesystem::path& path) const;
};

}  // namespace tenure
