#pragma once

// A member's part in changing which disks vote: see "Steps" in docs/dev/safety.md.
//
//     voting <--> standby <--> out
//
// A leader posts a Step that moves one disk by one of those notches. Its *round* lasts until every
// host has acknowledged it or has ended, and only then comes the next. So while any host audits
// without a disk, no host counts a write there.

#include "protocol/core/membership.h"

namespace tenure {

// Adopts each newer step that this member may, and acknowledges it. What `on_step` writes is saved
// before that.
Task<> follow_steps(Disks& disks, Roster& roster, Membership& member,
                    std::function<void()> on_step);

// The IDs that keep the step's round from ending, or none if it has ended.
Task<std::vector<HostId>> read_holdouts(Disks& disks, Roster& roster, Step step);

}  // namespace tenure
