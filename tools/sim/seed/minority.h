#pragma once

#include <algorithm>
#include <map>
#include <tuple>

#include "sim/world/world.h"

namespace tenure::sim {

// Follows disks that lost writes until, by the Minority assumption, they have caught up: some
// joined host has reached each, on one connection, and a majority of the others for three fence
// times.
class MinorityWatch {
 public:
  MinorityWatch(World& world, Disks disks) : world_(world), disks_(std::move(disks)) {}

  const Disks& disks() const { return disks_; }
  bool follows(DiskNumber disk) const { return std::ranges::count(disks_, disk) > 0; }

  // Whether they and the disks that no running, joined host can reach are together a minority.
  // One that is voted out does not count.
  bool assumption_holds();
  // Call it often, from the last disk's return.
  bool caught_up();

 private:
  Hosts running_members();

  World& world_;
  const Disks disks_;
  std::map<std::tuple<HostNumber, judge::Boot, uint64_t>, Instant> in_touch_since_;
};

}  // namespace tenure::sim
