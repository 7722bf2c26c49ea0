#pragma once

#include <functional>

#include "protocol/trust/vouching.h"

namespace tenure {

// A host renews even while it cannot write its record, so a wait alone does not show that what a
// disk lost has been written again. But each pulse names the record that its host relies on.
// Notes those in `saved`, and returns once the roster has them all or their hosts have verdicts.
Task<> await_saved_records(Disks& disks, Roster& roster, std::function<Lane()> lane, Traces& saved);

}  // namespace tenure
