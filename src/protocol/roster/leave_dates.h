#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// A survey learns of any disk that was lost over 3 s before. With this, that is promise S15's 6 s.
inline constexpr Duration kLeaveLasts = 3s;
// What a host has last read of the marks may be two surveys old, and still show no lapse.
inline constexpr Duration kShownFor = 2 * kLeaveLasts;

// By the dates that this host has read in the marks: until when peers may have had leave to pass
// over one of the disks that it `uses`. kLongAgo if none ever had. See Laggards.
Time leave_lasted_until(const Disks& disks, const Roster& roster, DiskSet uses);

}  // namespace tenure
