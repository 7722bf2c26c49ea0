#pragma once

#include "protocol/io/disk_places.h"
#include "protocol/roster/roster.h"

namespace tenure {

// A disk that was dead when it was replaced does not know that. If it returns, and one other disk
// is restored to before the replacement, those two are a majority for a host with the old list. So
// the first few hosts keep trying its address, and give it the marks as soon as it answers.
Task<> keep_telling_retired_disks(Disks& disks, Roster& roster, DiskPlaces& places, HostId own_id);

}  // namespace tenure
