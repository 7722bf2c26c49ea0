#pragma once

// Which leases stand for guests.

#include <string_view>

#include "tenure/lost.h"

namespace tenure {

// A libvirt guest has a lease of its own from its start to its exit: see journal/guest-lease.md.
// The guest's UUID follows. Its holder cannot let go of such a lease to name other image disks, so
// a hold adds to those that it has.
inline constexpr std::string_view kGuestLeasePrefix = "__LIBVIRT__GUESTS__/";

inline bool is_guest_lease(std::string_view name) { return name.starts_with(kGuestLeasePrefix); }

// The process ID in the entry of a parked guest's lease, which its host holds for no process.
inline constexpr uint32_t kParkedPid = INT32_MAX;

// These stand for a guest's last failure, though they are none.
inline constexpr std::string_view kWasUnparked = "it was unparked";
inline constexpr std::string_view kEndedInItsMigration = "it ended in its migration";

// Why a guest had to be started. Its last host's name follows.
inline std::string_view past_of(const LostLease& guest) {
  if (guest.tries > 0) return "failed to start on";
  if (guest.last_failure == kEndedInItsMigration) return "ended in its migration to";
  return guest.parked_at != 0 || guest.last_failure == kWasUnparked ? "was parked on"
                                                                    : "was lost on";
}

// A libvirt guest counts even with no definition, as then only an operator can bring it back.
inline bool is_guest(std::string_view lease, Defined defined) {
  return defined != Defined::kNone || is_guest_lease(lease);
}

}  // namespace tenure
