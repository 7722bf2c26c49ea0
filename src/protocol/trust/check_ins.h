#pragma once

#include "protocol/core/roster.h"

// An audit finds what one disk forgot on the others. If the only disk has forgotten, or a majority
// at once, then just the hosts still know what they hold. So they must check in before those vote.

namespace tenure {

// Several disks that are back sooner than this are believed.
Duration time_for_a_restore(const Disks& disks);

// Whether the disks that have yet to be trusted could all have lost the same writes.
bool may_have_forgotten_together(const Disks& disks, const Roster& roster, DiskSet untrusted,
                                 HostId own_id);

// Whether every disk may have lost a host's last pulses, so that their silence proves nothing.
bool may_lack_last_pulses(const Disks& disks, const Reading& reading);

// Returns once each host that the disks show has sent a pulse since they can have lost writes, or
// has been reset. Each of those pulses names the record to wait for.
// Returns false if one was outlasted, and then this host's grants wait for a drain check.
Task<bool> await_check_ins(Disks& disks, Roster& roster, DiskSet untrusted);

}  // namespace tenure
