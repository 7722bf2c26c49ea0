#pragma once

// The leases of a group's LUNs, as the host that last added or removed one saw them. They are named
// for WWIDs, which LVM's metadata lacks. So only this tells of a LUN that a host cannot see, or
// that left before its lvmlockd started. It lies in the rest of the lock volume's first slot.

#include <map>
#include <set>
#include <string>

#include "lvm/sectors.h"
#include "protocol/types.h"

namespace tenure::lvm {

struct LunList {
  // It is empty if none was written for the group with that UUID, or one is being written.
  static Outcome<LunList> read(const std::string& lock_volume, const std::string& group_uuid);
  // Only under the metadata's exclusive lock.
  Outcome<> write(const std::string& lock_volume, const std::string& group_uuid) const;

  bool operator==(const LunList&) const = default;

  std::map<std::string, std::set<std::string>> members;  // By UUID.
  std::set<std::string> departed;
  DiskSet image_disks;  // The whole group's. None if they are not known.
};

}  // namespace tenure::lvm
