#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/core/areas.h"

namespace tenure {

// Fills in the hosts and the named leases from a fresh read, or the problem if a sector is damaged.
// Returns false if the disks that answered prove nothing.
Task<bool> read_hosts_and_leases(Disks& disks, Roster& roster, Areas& areas,
                                 const std::vector<std::string>& leases, StatusScope scope,
                                 ClusterStatus& status);

// Those of the leases that a live host has to itself, or may just have won, each with the
// generation that is on offer, or 0. It reads until it is sure.
Task<std::map<std::string, Generation>> find_taken(Disks& disks, Roster& roster, Areas& areas,
                                                   std::vector<std::string> leases);

}  // namespace tenure
