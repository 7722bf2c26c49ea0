#pragma once

// Keeps the clocks that this host runs on its peers, so that a restart puts off no verdict.

#include "protocol/notebook.h"
#include "protocol/roster/roster.h"

namespace tenure {

void note_sightings(const Roster& roster, Notebook& notebook);
// Call it before the roster has read anything.
void resume_sightings(Roster& roster, const Notebook& notebook);

}  // namespace tenure
