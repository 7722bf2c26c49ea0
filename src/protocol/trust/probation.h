#pragma once

#include "protocol/core/roster.h"

// A host that has just started cannot tell its disks from older copies of them. Those would show
// the same hosts, and lack their latest grants. So it joins at once, but is on *probation*, and
// casts no ballot, until one of these is true:
//
// - The disks showed no running host, or those have all left or been found dead and drained for.
// - A peer that votes has renewed twice. That peer would have found its own writes lost.
// - A fence time has passed, and then a drain. Each host has renewed by then, or has been reset.

namespace tenure {

// Ends this host's probation, if it is on one.
Task<> serve_probation(Disks& disks, Roster& roster, Task<> first_survey);

// If no host runs, the disks may have forgotten the last generations: see wall_floor.h.
void follow_wall_clock(const Disks& disks, Roster& roster);

}  // namespace tenure
