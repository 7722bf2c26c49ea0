#pragma once

// Hosts that have lost their majority send no new pulse, so they end no newcomer's probation. Yet
// only that newcomer may be able to repair their disk. They do answer a Summons, in a pulse that is
// provably new, and each can vouch there for the disks that it still has.

#include "protocol/roster/roster.h"

namespace tenure {

// Returns once peers that are past their probation have so vouched for a majority of the disks,
// which therefore hide no restore. Returns the disks that any of them has yet to drain.
Task<DiskSet> await_word_of_stranded_peers(Disks& disks, Roster& roster);

}  // namespace tenure
