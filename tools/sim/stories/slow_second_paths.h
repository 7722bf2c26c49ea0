#pragma once

// R201. A host dies, and one of its disks is slow. Each returns how long the failover took.

#include "sim/stories/stage.h"

namespace tenure::sim {

inline Duration fail_over_beside_a_slow_second_path() {
  Stage cluster({.hosts = 4});
  const std::string lease = image_on(kC);
  EXPECT_THAT(cluster.acquire(kHolder, lease), granted());
  cluster.hide(kHolder, {kB});
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  cluster.slow({kA}, {.latency = 3s}, kForGood);
  const Instant died = cluster.now();
  EXPECT_THAT(cluster.acquire(kRival, lease, 5min), granted());
  return cluster.now() - died;
}

inline Duration fail_over_beside_a_very_slow_disk(Duration latency) {
  Stage cluster({.hosts = 6});
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  cluster.slow({kA}, {.latency = latency}, kForGood);
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();
  const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
  EXPECT_THAT(cluster.await(call), granted());
  return call.returned - died;
}

}  // namespace tenure::sim
