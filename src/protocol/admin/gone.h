#pragma once

#include "protocol/chore.h"
#include "protocol/roster/roster.h"

namespace tenure {

// Takes the operator's word that the array of that disk will never write again, so that no grant
// waits for it to drain. It is refused while any host reaches the disk. The caller holds
// kDiskLease.
//
// The disk is replaced by none: see Marks::gone. So it is never used again, and a later repair
// ends the waiver by the same rules that keep hosts from using two disks in one place.
Task<Chore<>> declare_gone(Disks& disks, Roster& roster, size_t place, Wanted wanted);

}  // namespace tenure
