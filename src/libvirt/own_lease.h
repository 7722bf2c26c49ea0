#pragma once

// Each guest has one exclusive lease of its own, named by its UUID, from its start to its exit. So
// it never runs on two hosts, whatever its disks are.
//
// A share is never handed over, and keeps no other sharer waiting. So this lease also has the image
// disks of the guest's <shareable/> disks, which makes a migration or a takeover drain them.

#include <string>
#include <vector>

#include "libvirt/libvirtd.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {

std::string guest_lease(const GuestStatus& guest);
LeaseRequest guest_lease_request(const GuestStatus& guest, const Settings& settings);

// Adds the arrays of those images to the lease, before the guest gets them as <shareable/> disks.
Expected<> widen_guest_lease(const GuestStatus& guest, const std::vector<GuestStatus::Disk>& images,
                             const Settings& settings);

}  // namespace tenure::libvirt
