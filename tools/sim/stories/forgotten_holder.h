#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// The holder loses C, is granted a lease on A and B, and dies with a write queued at A. B forgets
// only that grant, so nobody catches it, and no pulse tells that the holder lacked C.
inline void expect_a_forgotten_holders_write_to_be_awaited(bool names_disk) {
  Stage cluster({.hosts = 2, .timers = kRareRenewals, .hostility = kHostile});
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.freeze(kRival, Part::kDaemon, 4s);
  cluster.wait(200ms);
  const Storage old_b = cluster.contents(kB);
  cluster.hide(kHolder, {kC});
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  cluster.stall({kA}, 10min);
  const Instant back = cluster.now() + 10min;
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.wait(4s);
  const Story::Call& call =
      cluster.ask(kRival, {.lease = image_on(kA), .wait = 15min, .names_disk = names_disk});
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_GT(cluster.now(), back);
  cluster.wait(11min);
}

}  // namespace tenure::sim
