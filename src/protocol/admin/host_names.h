#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// For a command's message: the first few of those hosts' names, and how many more there are.
std::string names_of(const Roster& roster, const std::vector<HostId>& ids, size_t most = 20);

// The live hosts whose last pulses show a daemon below this one's kFeatureLevel.
std::vector<HostId> hosts_of_a_lower_level(const Roster& roster);

}  // namespace tenure
