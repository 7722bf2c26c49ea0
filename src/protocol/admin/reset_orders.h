#pragma once

#include "protocol/chore.h"
#include "protocol/core/membership.h"
#include "protocol/events/chronicle.h"

// An operator has a host that still renews reset itself. The order proves nothing: the verdict
// rests on the short span that the host then states, as any verdict does.
//
// An order names one incarnation, and obeying it is dying. A host obeys only if its record has told
// a majority of the order in time, so the disks can prove that it did not.

namespace tenure {

// `host` is a name, or else an ID. It succeeds once that host has taken the order, and has had its
// verdict.
Task<Chore<>> order_reset(Disks& disks, Roster& roster, events::Chronicle& chronicle, HostId own_id,
                          std::string host);
// The same for that incarnation alone. `host` is only for messages.
Task<Chore<>> order_reset_of(Disks& disks, Roster& roster, events::Chronicle& chronicle,
                             HostId own_id, HostId id, Incarnation target, std::string host);

Task<> obey_reset_orders(Disks& disks, Roster& roster, Membership& member);

}  // namespace tenure
