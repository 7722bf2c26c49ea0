#pragma once

// Checks that need the whole run, or the truth about other hosts.

#include <string>
#include <vector>

#include "sim/world/faults.h"

namespace tenure::sim {

// The longest stall of every array, and hang of a whole host, that must cause no reset.
Duration stall_ridden_out(const Timers& timers);
Duration hang_ridden_out(const Timers& timers);

// Fails the run if a status that was asked for at `asked` calls a running host dead.
void audit_status(World& world, Instant asked, const ClusterStatus& status);

// A client's holding.
struct Held {
  Boot* boot = nullptr;
  uint64_t number = 0;
  std::string lease;
  Generation generation = 0;

  bool operator==(const Held&) const = default;
};
// Those of the `named` leases, or of all if there are no names.
std::vector<Held> held_now(World& world, const std::vector<std::string>& named = {});
// Fails the run if the status misses a holding that lasted from `before` it was asked for until
// now.
void audit_holders(World& world, const std::vector<Held>& before, const ClusterStatus& status);

// Everything that has gone wrong so far: the promises, the checks made along the way, and resets
// that the timers do not call for.
std::vector<std::string> audit(World& world, const Faults& faults);

}  // namespace tenure::sim
