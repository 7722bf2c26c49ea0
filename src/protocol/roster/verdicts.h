#pragma once

#include <vector>

#include "protocol/roster/roster.h"

namespace tenure {

// Whether those disks of the reading must show a running host's recent pulse. A loss from before a
// connection could hide one for a fence time.
bool is_conclusive(const Disks& disks, const Reading& reading, DiskSet heard);

// At least the `highest` of each record of the ID that has been on a majority, unless the board
// tells of it already. That is less than the roster's only if a majority of sound disks lacks that.
Generation highest_saved(const Disks& disks, const Roster& roster, const Reading& reading,
                         HostId id);

// Retires the epoch of each of `ids` whose verdict is due and whose silence a fresh read proves, so
// that its leases may move. The IDs must be in rising order.
Task<> judge_due(Disks& disks, Roster& roster, std::vector<HostId> ids);

// The same for those whose expiry is due. A pulse that lands after that read was too late for its
// host, and does not put the verdict off.
Task<> judge_expiries(Disks& disks, Roster& roster, std::vector<HostId> ids);

// When a silent host has been reset, for a judge that has heard just those disks since its expiry.
// If they are a bare majority, one of them may have lost that host's last pulses.
Time reset_by(const Disks& disks, const Roster& roster, HostId id, DiskSet heard);

}  // namespace tenure
