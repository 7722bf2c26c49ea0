#pragma once

#include "protocol/roster/roster.h"
#include "protocol/trust/recovery.h"

namespace tenure {

// Tries for an epoch of a host ID, whose previous epoch is retired. `nonce` has that epoch, and a
// random version. At most one claimant ever wins. It waits for the disks for as long as it takes.
//
// The watchdog must be armed from before the call until this host has joined, or has let go of its
// writes: that bounds how late a claimant's write can land. The disks must have been pinged since
// `armed`, as it writes only to those that have answered.
Task<bool> claim(Disks& disks, Roster& roster, const Recovery& recovery, HostId id, Stamp nonce,
                 Time armed);

}  // namespace tenure
