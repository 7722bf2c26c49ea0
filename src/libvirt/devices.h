#pragma once

// What a guest has besides its disks, through which it could write to shared storage.

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Fails for one that can be given no lease: a LUN or a storage adapter that is passed through, or
// persistent memory on shared storage.
Result<> check_devices(const GuestStatus& guest, const Settings& settings);

}  // namespace tenure::libvirt
