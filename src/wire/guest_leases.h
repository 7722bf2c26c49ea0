#pragma once

// What the daemon and libvirt's lock library agree on, for the lease that each guest has from its
// start to its exit: see journal/guest-lease.md.

#include <string_view>

namespace tenure::wire {

// The guest's UUID follows. Its holder cannot let go of such a lease to name other image disks, so
// a hold adds to those that it has.
inline constexpr std::string_view kGuestLeasePrefix = "__LIBVIRT__GUESTS__/";

inline bool is_guest_lease(std::string_view name) { return name.starts_with(kGuestLeasePrefix); }

}  // namespace tenure::wire
