#pragma once

// A record with too few good copies is unknown, and may show any lease.

#include "protocol/roster/roster.h"

namespace tenure {

// The first ID whose record the reading leaves unknown, and that may have a holder.
Task<std::optional<HostId>> find_unknown_record(Disks& disks, Roster& roster,
                                                const Reading& reading);

std::string describe_unknown_record(HostId id);

// Reads `ranges` of the table from a majority and every other disk that keeps up, until each record
// in them is proved or known not to matter. Returns when the reading that did so started.
Task<Time> prove_records(Disks& disks, Roster& roster, Ranges ranges, DiskSet preferred = {});

}  // namespace tenure
