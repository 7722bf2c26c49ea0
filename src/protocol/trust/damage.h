#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// The disks on which a bad sector of the survey may hide something that the roster lacks.
Task<DiskSet> damaged_disks(Disks& disks, Roster& roster, const Reading& survey);

}  // namespace tenure
