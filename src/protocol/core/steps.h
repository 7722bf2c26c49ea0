#pragma once

// A member's part in changing which disks vote: see "Steps" in docs/dev/safety.md.
//
//     voting <--> standby <--> out
//
// Writes do not count on a disk that is on standby, but audits still need it. Once it is out, they
// do not. Hosts hear of a change at different times, so a disk cannot go from voting to out at
// once:
//
//     H has yet to hear.                      K has heard that A is out.
//     H wins a lease on A and B.
//     B is restored.                          K audits B and C, trusts both, and wins it too.
//
// So a leader posts a Step that moves one disk by one notch. Its *round* lasts until every host has
// acknowledged it or has ended, and only then comes the next. While any host audits without a disk,
// no host counts a write there.

#include "protocol/core/membership.h"

namespace tenure {

// Adopts each newer step that this member may, and acknowledges it. What `on_step` writes is saved
// before that.
Task<> follow_steps(Disks& disks, Roster& roster, Membership& member,
                    std::function<void()> on_step);

// The IDs that keep the step's round from ending, or none if it has ended.
Task<std::vector<HostId>> read_holdouts(Disks& disks, Roster& roster, Step step);

}  // namespace tenure
