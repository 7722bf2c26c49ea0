#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// H19. The holder runs for a while on A and B alone, and dies. B forgets it, and the rival starts
// without A. `behind` is how far the rival's wall clock lags the holder's.
inline void expect_generations_to_rise(Stage& cluster, Duration behind) {
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  const Storage old_b = cluster.contents(kB);
  cluster.kill_disk(kC);
  cluster.world.start(kHolder, {.clock_rate = 1 + kMostDrift});
  cluster.wait(30min);
  const Generation first = cluster.acquire(kHolder, image_on(kB), 1min).generation;
  ASSERT_GT(first, 0);
  cluster.kill_host(kHolder);
  cluster.start_disk(kC);
  cluster.swap_disk(kB, old_b);
  cluster.hide(kRival, {kA});
  cluster.world.context().wall_errors[kRival] = -behind;
  cluster.world.start(kRival);
  EXPECT_GT(cluster.acquire(kRival, image_on(kB), 5min).generation, first);
}

}  // namespace tenure::sim
