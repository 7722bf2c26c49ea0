#pragma once

// An epoch that only one disk shows to have been won.

#include "sim/stories/stage.h"

namespace tenure::sim {

// A lost claim would have to be drained for before the next.
inline HostId unclaimed_id(Stage& cluster) {
  HostId id = cluster.unused_id();
  const auto was_claimed = [&](DiskNumber disk) {
    const Buffer door = cluster.contents(disk).read(cluster.layout().door(id, 1), 1);
    return stamp_of(sector_at(*door, 0)).epoch != 0;
  };
  while (id < cluster.layout().host_ids && std::ranges::any_of(Disks{kA, kB, kC}, was_claimed))
    ++id;
  return id;
}

// The holder joins on A and B alone, and dies. B forgets it, and `hinder` keeps the witness from
// posting that in time. The rival then claims the same ID.
inline void expect_a_new_epoch_of(HostId id, Stage& cluster, const std::function<void()>& hinder) {
  const auto epoch_of = [&](HostNumber host) {
    return cluster.world.boot(host)->daemon().node().vitals().epoch;
  };
  cluster.cut({kHolder}, {kC}, Cut::kErrors, kForGood, Traffic::kWrites);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait_for_claim(kHolder);
  const Storage old_b = cluster.contents(kB);
  // It has just renewed, and must ride out its cut, or A is down for everyone.
  cluster.hide(kWitness, {kA, kB}, 15s);
  ASSERT_TRUE(cluster.joins(kHolder, 1s));
  const Epoch first = epoch_of(kHolder);
  cluster.kill_host(kHolder);
  hinder();
  cluster.swap_disk(kB, old_b);

  if (!cluster.up(kRival)) cluster.world.start(kRival, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kRival, 20min));
  EXPECT_GT(epoch_of(kRival), first);
}

// The same for an unused ID, and a rival that starts afterwards and cannot reach `hidden`.
inline void expect_a_new_epoch(Stage& cluster, const std::function<void()>& hinder,
                               const Disks& hidden = {kA}) {
  const HostId id = unclaimed_id(cluster);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  if (!hidden.empty()) cluster.hide(kRival, hidden);
  cluster.wait(2min);
  expect_a_new_epoch_of(id, cluster, hinder);
}

}  // namespace tenure::sim
