#pragma once

// When a host ID's silence is proved, so that its epoch is retired and its leases may move.

#include <vector>

#include "protocol/hosts/roster.h"

namespace tenure {

// Retires each ID whose silence the reading proves.
void judge(Disks& disks, Roster& roster, const Reading& reading);
// Reads the records of those of `ids` whose verdict is due, and judges by that.
Task<> judge_due(Disks& disks, Roster& roster, const std::vector<HostId>& ids);

}  // namespace tenure
