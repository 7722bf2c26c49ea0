#pragma once

#include "protocol/admin/chore.h"
#include "protocol/core/areas.h"

namespace tenure {

// Formats a disk as the cluster's for that place, marked stale. From then on it catches up like any
// disk that returned with old contents. It must be blank, or have been left behind in that place
// by maintenance or by a replacement.
//
// `vacated` is the operator's word that no image is left on the old array: see check_vacated.
// It stops if it is not wanted any more, unless the old disk has been dropped already.
Task<Chore<>> adopt_disk(Disks& disks, Roster& roster, Areas& areas, size_t place, bool vacated,
                         Wanted wanted);

}  // namespace tenure
