#pragma once

// Whether a change of the voting disks would do harm, by what the hosts' pulses say. Safety rests
// on none of this, as a member adopts no step under which it has no majority.

#include "protocol/chore.h"
#include "protocol/roster/roster.h"

namespace tenure {

// Reads the newest step, and what each live host says of the disks. The checks below go by that.
Task<> hear_every_host(Disks& disks, Roster& roster, Lane lane);
Task<> hear_hosts(Disks& disks, Roster& roster, std::vector<HostId> ids, Lane lane);

// The running hosts that use that disk, and those that cannot.
std::vector<HostId> hosts_that_use(const Disks& disks, const Roster& roster, size_t place);
std::vector<HostId> hosts_that_lack(const Disks& disks, const Roster& roster, size_t place);

Chore<> check_removal(const Disks& disks, const Roster& roster, size_t place);
// Whether the number of disks may begin to change, and then whether hosts can take the joint step.
Chore<> check_growth(const Disks& disks, const Roster& roster, size_t fresh);
Chore<> check_shrinking(const Disks& disks, const Roster& roster, DiskSet leaving);
Chore<> check_joint(const Disks& disks, const Roster& roster, const Step& joint);
Chore<> check_return(const Disks& disks, size_t place);
// For a repair, during which the disk in that place counts for nothing.
Chore<> check_spare_vote(const Disks& disks, const Roster& roster, size_t place);

}  // namespace tenure
