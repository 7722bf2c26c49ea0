#pragma once

// What the daemon and libvirt's guard agree on, for the device of a file system pool.

#include <string_view>

namespace tenure::wire {

// It follows the device in the status of a lease that a mount keeps.
inline constexpr std::string_view kKeptByMount =
    ", which its holder mounted or may have had mounted, to be unmounted";

}  // namespace tenure::wire
