#pragma once

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// This process takes the leases for a mount of that device, with a file system of that format. If
// other hosts may reach it, the daemon keeps them until it is unmounted: see docs/holders.md.
Result<> hold_for_mount(const std::string& device, const std::string& format);

}  // namespace tenure::libvirt
