#pragma once

// What the daemon, libvirt's lock library and the command line agree on, for a guest's own lease.

#include "protocol/guests.h"

namespace tenure::wire {

using tenure::is_guest_lease;
using tenure::kGuestLeasePrefix;

// The one caveat that is no fault.
inline constexpr std::string_view kAsksForNoRestart = "its metadata says restart='no'";

}  // namespace tenure::wire
