#pragma once

#include "protocol/chore.h"
#include "protocol/core/areas.h"

namespace tenure {

// Formats a disk as the cluster's for that place, marked stale. From then on it catches up like any
// disk that returned with old contents. It must be blank, or have been left behind in that place
// by maintenance or by a replacement.
//
// `vacated` is the operator's word that no image is left on the old array: see check_vacated.
// It stops if it is not wanted any more, unless the old disk has been dropped already.
// If `fresh` is not the disk that this host has in that place, every host is told its address.
Task<Chore<>> adopt_disk(Disks& disks, Roster& roster, Areas& areas, size_t place, Disk& fresh,
                         bool vacated, Wanted wanted);
// Whether that would take the disk. It writes nothing. If the place `is_free`, any disk that has
// had it counts as replaced.
Task<Chore<>> check_fresh(Disks& disks, Roster& roster, size_t place, Disk& fresh,
                          bool is_free = false);
// As far as can be told without a write.
bool is_same_lun(const Disk& one, const Disk& other);

}  // namespace tenure
