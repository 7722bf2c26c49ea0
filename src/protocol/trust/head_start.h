#pragma once

// A host that finds no peer waits a fence time before it joins: see Probation. So for that long
// after a format or a maintenance has opened the disks, no host can have joined by itself, whatever
// the disks have forgotten. One host may use that *head start* to join at once. The machine that
// opened the disks keeps it, since a copy of the disks could give it to a second host.

#include <functional>
#include <optional>

#include "protocol/layout/header.h"

namespace tenure {

// Is called just before the first header of that revision is written.
using GiveHeadStart = std::function<void(ClusterId)>;
// Returns how long ago that was, but to one caller only.
using TakeHeadStart = std::function<std::optional<Duration>(ClusterId)>;

}  // namespace tenure
