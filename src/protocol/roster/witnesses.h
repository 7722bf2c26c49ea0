#pragma once

// One disk may be dropping a host's writes, or be shown to it as a snapshot, while the host has
// lost its path to another. So a judge that has not heard every disk gives no verdict
// while a running peer that has lately used one of the rest says that it has seen the host renew
// within a fence time.
//
// A peer says so only of pulses that it has read itself. So no judge waits for another's verdict,
// and once a peer has found the host standing still, its word ends by itself a fence time after the
// last pulse seen, even if the peer dies too.
//
// In a large fleet it may be that no such peer watches the host yet. The judge then waits until one
// does, for up to two fence times.

#include <vector>

#include "protocol/roster/roster.h"

namespace tenure {

// Whether the ID has a holder that has neither left nor had its verdict.
bool may_run(const Roster& roster, HostId id);

// The disks on which this host may be seconds behind, as a reader or as a writer.
DiskSet lagging_disks(const Disks& disks);
// Those, if so few rings can be read there in one round trip, ahead of other work.
DiskSet worth_rushing(const Disks& disks, size_t rings);
// With such a disk, it could see a late renewal, or tell of it, only after the verdict. So its word
// on a host that has no disk to spare stays open until it has *heard the host out*: read its ring
// after its expiry. Returns from when that can be done, or kNever if there is no need.
Time hearing_out_due(const Disks& disks, const Roster& roster, HostId id);

// For this host's next pulse, which has that date.
Pulse::Hosts hosts_seen(const Disks& disks, const Roster& roster, Time date);
void add_older_word(Pulse::Hosts& seen, const Pulse::Hosts& older, Duration age);
Pulse::Parts parts_watched(const Disks& disks, const Roster& roster);
DiskSet disks_lately_used(const Disks& disks, const Roster& roster);

// Whether peers take this host for a better witness than a read of only those disks makes it.
bool could_hear_more(const Disks& disks, const Roster& roster, DiskSet answered, HostId id);

// `answered` is for the read that would prove the verdict.
bool is_overruled_by_a_peer(const Disks& disks, const Roster& roster, DiskSet answered, HostId id);
// Call it first. In a large fleet, the roster has few recent pulses of those who watch these hosts.
Task<> hear_other_witnesses(Disks& disks, Roster& roster, DiskSet answered,
                            std::vector<HostId> ids);

// A host that has caught a loss writes its record again, but only its mark mends the cache's flags.
// Until this host has seen that mark, a search of the cache would miss that host's leases.
bool hints_at_a_loss(const Disks& disks, const Pulse& pulse);

}  // namespace tenure
