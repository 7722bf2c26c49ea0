#pragma once

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// For work on an image that no QEMU does. This process takes the image's leases, and the <lease>s
// of each guest on this host that writes it. `image` is a path, or a network disk's address.
Result<> hold_for_rewrite(const std::string& image);

}  // namespace tenure::libvirt
