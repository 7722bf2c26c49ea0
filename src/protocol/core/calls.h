#pragma once

#include "protocol/io/cells.h"

namespace tenure {

// Returns true once some host has raised the group's flags in those rows, beginning after this was
// called. A large batch would flag nearly every row, and so would its neighbours in a cold start.
// So each writes a *call*, and the last of them *sweeps* every row for all, and then replies.
Task<bool> call_for_a_sweep(Disks& disks, Cells& cells, size_t place, uint32_t group, Rows rows);

}  // namespace tenure
