#pragma once

#include "protocol/hosts/roster.h"

// A disk that loses writes and breaks no connection can hide them from a majority, if they were on
// a bare majority. Nothing shows that, but a disk outside the reading still has them.

namespace tenure {

// A disk that answers within this is heard even though a majority has answered already.
inline constexpr Duration kPrompt = 50ms;

// Reads the ranges into the roster from the prompt disks that are missing from the reading. One
// that has only just fallen silent still looks prompt, and costs all of `patience`.
Task<> hear_prompt_disks(Disks& disks, Roster& roster, const Reading& reading, Ranges ranges,
                         Lane lane, Duration patience = 2 * kPrompt);

// The live hosts' records in the reading that say that they are on too few disks, and for which it
// has no majority that agrees.
Ranges thinly_attested_records(const Disks& disks, const Roster& roster, const Reading& reading);

}  // namespace tenure
