#pragma once

// A migration's destination starts its QEMU long before it has the leases, and that of libvirt 11.3
// opens each image for writing at once. So a protected device is writable from just before that
// QEMU runs until it has started. It writes nothing until the switch, whose grant clears the flag.

#include "base/result.h"
#include "libvirt/guest_xml.h"

namespace tenure::libvirt {

Result<> let_qemu_open(const GuestStatus& arriving);
// If it fails or is not called, the daemon sets the flags once that QEMU has ended.
Result<> protect_again(const GuestStatus& arriving);

}  // namespace tenure::libvirt
