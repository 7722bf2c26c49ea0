#pragma once

#include <set>

#include "protocol/roster/roster.h"

namespace tenure {

// An audit reads each disk at a slightly different time, so a busy host's newest record often shows
// on only one of them, as if the others had lost it. To post all those would cost the whole fleet:
// each host must read every posted record before its next grant, and in a large fleet that is the
// whole table.
//
// So this reads them again. Returns the running hosts whose records, as known at the call, a
// majority has by now. It soon gives up, since a post must not be late.
Task<std::set<HostId>> find_saved_records(Disks& disks, Roster& roster, const Reading& audit);

}  // namespace tenure
