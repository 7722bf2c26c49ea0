#pragma once

#include "protocol/core/rivals.h"

namespace tenure {

// A reader passes live readers unread, and drains for dead ones. But a writer may have acted on a
// verdict that has not reached this host. So this looks for one on each reader that it has not seen
// renew of late, and returns a kContended for one that has expired and shows none.
//
// Call it after the ballot's read of the table, and before the suspects are listed.
Task<std::optional<Outcome>> find_silent_reader(Disks& disks, Roster& roster, Areas& areas,
                                                const Rivals& rivals, const Bid& bid);

}  // namespace tenure
