#pragma once

// What the next holder of a host ID must learn from the last one, before it overwrites its sectors.

#include <map>
#include <optional>
#include <string>

#include "protocol/roster/roster.h"

namespace tenure {

// An offer that the last holder took. It may still be open, and must not be taken again.
struct TakenOffer {
  Generation generation = 0;
  size_t sector = 0;  // Its entry stays there, so that it survives a first write that is torn.
};
using TakenOffers = std::map<std::string, TakenOffer>;  // By lease.

// Reads the ID's last record into the roster, for its generations and its duty to drain. Returns
// nothing if the ID cannot be used yet, because it is unknown which open offers it took.
Task<std::optional<TakenOffers>> read_predecessor(Disks& disks, Roster& roster, HostId id);

}  // namespace tenure
