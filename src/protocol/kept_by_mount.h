#pragma once

// What the node, the daemon and libvirt's guard agree on, for a device that is mounted.

#include <string_view>

namespace tenure {

// It follows the device in the status of a lease that a mount keeps.
inline constexpr std::string_view kKeptByMount =
    ", which its holder mounted or may have had mounted, to be unmounted";

}  // namespace tenure
