#pragma once

// When writes to a disk that has replaced another start to count. A host that has not heard of it
// may still reach the old disk, at another address, and make a second majority with that.

#include <optional>

#include "protocol/roster/roster.h"

namespace tenure {

// A live host whose last known record does not say that it has heard.
std::optional<HostId> unaware_host(const Roster& roster);

// Returns true once a majority of the other disks shows that copy number, which has been posted.
// That cannot be taken back, so it outwaits any outage that this host can survive.
Task<bool> await_mark(Disks& disks, Roster& roster, size_t place, uint32_t copy);

// Admits the disk as soon as every host has heard, unless Recovery or another repair comes first.
Task<> admit_early(Disks& disks, Roster& roster, size_t place);

}  // namespace tenure
