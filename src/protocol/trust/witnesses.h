#pragma once

// One disk may be dropping a host's writes, or be shown to it as a snapshot. A judge that has heard
// no other of that host's disks is a *lone witness*, and gives no verdict while a running peer that
// has lately used another of them says that it has seen the host renew within a fence time. A host
// whose pulse does not say which disks it uses may be using any.
//
// A peer says so only of pulses that it has read itself. So no judge waits for another's verdict,
// and a dead host is named no more a fence time and a renewal interval after its last pulse.
//
// In a large fleet it may be that no such peer watches the host yet. The judge then waits until one
// does, for up to two fence times.

#include <vector>

#include "protocol/core/roster.h"

namespace tenure {

// For this host's next pulse.
Pulse::Hosts hosts_seen(const Disks& disks, const Roster& roster);
Pulse::Parts parts_watched(const Disks& disks, const Roster& roster);
DiskSet disks_lately_used(const Disks& disks);

// Whether peers take this host for a better witness than a read of only those disks makes it.
bool could_hear_more(const Disks& disks, const Roster& roster, DiskSet answered, HostId id);

// `answered` is for the read that would prove the verdict.
bool is_overruled_by_a_peer(const Disks& disks, const Roster& roster, DiskSet answered, HostId id);
// Call it first. In a large fleet, the roster has few recent pulses of those who watch these hosts.
Task<> hear_other_witnesses(Disks& disks, Roster& roster, DiskSet answered,
                            std::vector<HostId> ids);

}  // namespace tenure
