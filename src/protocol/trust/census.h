#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// In a large fleet, one host takes the check-ins that a gap calls for on behalf of all: see
// Ripening. They cost 2 KiB for each host. If 2,000 hosts each took their own, the arrays would
// slow down, and so give them all new gaps.
//
// A *census* reads every pulse, and then every record. If each record shows what its pulse names,
// the date of the oldest pulse goes in the marks, with the disks that were read. That stays true,
// so it serves any host that uses those disks, and has had no gap since that date.
bool needs_a_census(const Disks& disks, const Roster& roster);

// Returns once a census of those disks has shown that every host with no verdict has checked in
// since that date. This host then knows the verdicts too, and whether the clocks have leapt.
// It returns false if this host has gone over to other disks.
Task<bool> await_census(Disks& disks, Roster& roster, DiskSet used, Generation since);

}  // namespace tenure
