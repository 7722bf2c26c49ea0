#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// Returns once each host that the disks show has *checked in*, by a pulse that it has sent since
// this call, or has left or been found dead. Each of those pulses names the record to wait for.
Task<> await_check_ins(Disks& disks, Roster& roster);

}  // namespace tenure
