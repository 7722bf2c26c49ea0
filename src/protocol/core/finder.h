#pragma once

#include <map>

#include "base/batcher.h"
#include "protocol/core/pages.h"

namespace tenure {

// Finds the hosts that may have an entry for a lease. Calls that come together share their reads.
class Finder {
 public:
  Finder(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // From a majority. It misses no holder, live or dead, whose grant came before the call.
  Task<Sight> find(Sought sought);
  // From one disk, as a hint.
  Task<Sight> glance(Sought sought, Lane lane = Lane::kBallot);

 private:
  Task<Sight> read_table();
  Task<Sight> glance_at_table(Lane lane);

  Disks& disks_;
  Roster& roster_;
  Batcher<Sight> finds_{disks_.scheduler(), [this] { return read_table(); }};
  std::map<Lane, Batcher<Sight>> glances_;
};

}  // namespace tenure
