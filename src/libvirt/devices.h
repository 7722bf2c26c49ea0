#pragma once

// The devices of a guest that no lease guards.

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Fails for one that can be given no lease: a LUN or a storage adapter that is passed through, an
// image that comes as a descriptor, or persistent memory on shared storage.
Result<> check_devices(const GuestStatus& guest, const Settings& settings);

// Fails if this host has mounted a disk that the guest writes, or writes one that it reads. Call it
// once the guest has its leases, which wait for a pool that is starting.
Result<> check_not_mounted(const GuestStatus& guest, const Settings& settings);

// Fails if a guest on this host has that device, a part of it, or what it is a part of.
Result<> check_not_used_here(const std::string& device, const Libvirtd& libvirtd);
// The same, but only for a device with no identity, whose lease stands for just one of its paths.
Result<> check_other_paths(const std::string& image, const Libvirtd& libvirtd);

}  // namespace tenure::libvirt
