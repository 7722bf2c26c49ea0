#pragma once

// Puts into words what a lease waits for while its last holder's writes may land.

#include <fmt/ranges.h>

#include <string>

#include "protocol/types.h"

namespace tenure {

inline std::string list_disks(DiskSet disks) {
  return fmt::format("disk {}", fmt::join(places_in(disks), " and disk "));
}

// The sets are as in Entry.
inline std::string describe_strays(const std::string& host_name, DiskSet undrained,
                                   DiskSet connected) {
  if (connected.none()) return fmt::format("any host's drain check of {}", list_disks(undrained));
  return fmt::format("host {} to drain {}, or to drop its sessions to {}", host_name,
                     list_disks(connected), connected.count() > 1 ? "those arrays" : "that array");
}

}  // namespace tenure
