#pragma once

#include <map>
#include <tuple>

#include "sim/world/world.h"

namespace tenure::sim {

// Follows a disk that lost writes until, by the Minority assumption, it has caught up: some joined
// host has reached it, on one connection, and a majority of the others for three fence times.
class MinorityWatch {
 public:
  MinorityWatch(World& world, DiskNumber disk) : world_(world), disk_(disk) {}

  DiskNumber disk() const { return disk_; }

  // Whether it and the disks that no running, joined host can reach are together a minority.
  bool assumption_holds();
  // Call it often, from the disk's return.
  bool caught_up();

 private:
  Hosts running_members();

  World& world_;
  const DiskNumber disk_;
  std::map<std::tuple<HostNumber, judge::Boot, uint64_t>, Instant> in_touch_since_;
};

}  // namespace tenure::sim
