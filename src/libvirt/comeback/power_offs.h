#pragma once

// When a guest powers off, its QEMU keeps the leases until libvirtd ends it. If libvirtd is down or
// hangs, such a guest would look lost at its host's death. So one process on each host stands in.

#include <string>

namespace tenure::libvirt {

// Starts that process, unless it runs. While libvirtd is silent, it withdraws the definition of
// each guest whose processors have been stopped, until they run again. It ends with the last QEMU.
void watch_for_power_offs(const std::string& guest);

}  // namespace tenure::libvirt
