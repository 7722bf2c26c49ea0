#pragma once

#include "protocol/chore.h"
#include "protocol/leases/areas.h"

namespace tenure {

// Once a disk is replaced, drain checks go to the new array, and say nothing of writes that are
// queued in the old one. So this refuses while a host still reaches the old disk, and some lease's
// image may be beside it.
Task<Chore<>> check_vacated(Disks& disks, Roster& roster, Areas& areas, size_t place);

}  // namespace tenure
