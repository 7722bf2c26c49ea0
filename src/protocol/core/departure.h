#pragma once

#include "protocol/core/membership.h"

namespace tenure {

// Says that this host has left, and returns once it has no write in flight and will begin none.
//
// The kernel may keep a write for as long as its array is down, and the watchdog must stay armed
// for it. So the member must still be renewing, which it goes on with on the other disks.
Task<> sign_off_and_end_writes(Disks& disks, Roster& roster, Membership& member,
                               const Probation& probation);

}  // namespace tenure
