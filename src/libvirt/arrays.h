#pragma once

// A takeover drains only the arrays that have Tenure's disks. So a guest may write across a network
// only to one of those, and its leases must name that disk.

#include <optional>
#include <vector>

#include "base/result.h"
#include "libvirt/libvirtd.h"
#include "protocol/types.h"

namespace tenure::libvirt {

// The disks that the operator has named for this one: in the map, or in the path of its lease.
std::optional<DiskSet> declared_disks(const GuestStatus& guest, const GuestStatus::Disk& disk,
                                      const Settings& settings);

// The disks that the map has for that path, or else those that this host sees on its arrays.
DiskSet disks_with(const std::string& image, const Settings& settings);

// Fails if this host sees the image on the array of a disk that was not named. Also if it sees
// none of the disks there, unless some were named: one array can look like two.
Result<> check_drained(const GuestStatus& guest, const GuestStatus::Disk& disk,
                       const Settings& settings);

// The same, for each disk of a guest that has a lease.
Result<> check_drained(const GuestStatus& guest, const Settings& settings);

}  // namespace tenure::libvirt
