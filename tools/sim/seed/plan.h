#pragma once

#include <string>
#include <vector>

#include "sim/world/world.h"

namespace tenure::sim {

// What a seed chooses before its world exists.
struct Plan {
  Setup setup;
  std::vector<std::string> leases;  // The elections are among them.
  // One fault at a time, each with its own demands, in place of many at once.
  bool drills = false;
  bool sickly = false;  // The drill is one of slow and narrow arrays.
  // Whether disks may come back old or empty, or with a corrupt sector.
  bool forgetting = false;
  // Whether it ends with a change of the timers and the host IDs.
  bool maintenance = false;
  double sharing = 0;       // The chance that a request is for a share.
  bool watching = false;    // Whether holders publish values, and hosts watch.
  bool restarting = false;  // Daemons are restarted often, on top of the other faults.
  // Whether it also draws errors on single sectors, two disks that forget, a disk that hangs or is
  // declared gone, early presenters, and requests that name more disks than they write to.
  bool rare = false;
  // Whether hosts also hold enough other leases to fill their filters, and so keep pages.
  bool dense = false;
  // Whether disks are voted out and back in, and whether only the faults aimed at that come with
  // it.
  bool voting = false;
  bool only_voting = false;
  bool resizing = false;  // Whether their number changes. `only_voting` goes for that too.

  // If so, it also draws bad and late cells, torn restores, wide batches and full rows.
  bool has_cache() const { return setup.layout().has_cache(); }
};

inline constexpr uint64_t kFirstDenseSeed = 1'000'000;
inline constexpr uint64_t kFirstVotingSeed = 2'000'000;
inline constexpr uint64_t kFirstReplacingSeed = 9'000'000;
inline constexpr uint64_t kFirstResizingSeed = 8'000'000;
inline constexpr uint64_t kResizingSeeds = 1'000'000;

Plan make_plan(uint64_t seed, Tracing tracing);
// Makes the disks block devices: hosts look before they write, and cannot abort a write.
void put_on_luns(Setup& setup);
std::string describe(const Plan& plan);

bool is_election(std::string_view lease);
// Whether its holders or leaders write tagged sectors.
bool has_image(std::string_view lease);

}  // namespace tenure::sim
