#pragma once

// Records are all that an audit of the disks compares. But a search of the cache picks its suspects
// by pages, flags and notes, and a majority may have lost those, one disk after another.

#include "protocol/io/cells.h"
#include "protocol/roster/roster.h"

namespace tenure {

// Returns true once a search of any majority misses nothing for what those disks have lost. They
// must be a trusted majority, and the answer is void if any of them starts again meanwhile.
//
// An ID is *whole* on a disk that has its newest record, each page that it names, and an open gate.
// Each ID must be whole on a majority. A live host sees to that, and a dead one that is not is
// posted as a *laggard*. Nothing is copied.
Task<bool> audit_pages(Disks& disks, Roster& roster, Cells& cells, DiskSet audited);

// The IDs that every search must suspect, in rising order.
std::vector<HostId> posted_laggards(const Roster& roster);

}  // namespace tenure
