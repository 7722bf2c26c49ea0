#pragma once

#include "sim/world/world.h"

namespace tenure::sim {

// Asks the host for the list of lost leases. The run fails if that has a lease which had been
// released, offered or granted again when it was asked for, or whose host runs.
void list_lost(World& world, Boot& boot, std::function<void(const Answered<LostList>&)> done);

}  // namespace tenure::sim
