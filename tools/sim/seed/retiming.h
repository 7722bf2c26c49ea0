#pragma once

#include "sim/seed/plan.h"
#include "sim/story.h"

namespace tenure::sim {

// Gives the plan short timers by intent, and its hosts chips that need unequal spans.
void plan_retiming(Plan& plan);

// Operators on any host keep fencing hosts and changing the timers until then, never to less than
// the plan's.
void keep_retiming(World& world, Story& story, Instant until);

}  // namespace tenure::sim
