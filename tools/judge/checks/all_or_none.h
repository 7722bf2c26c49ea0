#pragma once

#include <string>
#include <vector>

#include "judge/files/history.h"
#include "judge/files/workload.h"

namespace tenure::judge {

// A sentence for each `together` call that was granted only some of its leases.
std::vector<std::string> find_partial_grants(const History& history, const Workload& workload);

}  // namespace tenure::judge
