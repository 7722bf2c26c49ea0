#pragma once

#include <string>
#include <vector>

#include "protocol/leases/areas.h"

namespace tenure {

// Says who holds the named leases, or every held lease if there are no names. As for an acquire, a
// holder counts until its verdict. The roster must have just read the table.
Task<std::vector<LeaseStatus>> look_up_holders(Roster& roster, Areas& areas,
                                               const std::vector<std::string>& leases);

}  // namespace tenure
