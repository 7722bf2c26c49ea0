#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// Two hosts in turn have an ID while C is down, and leave. C returns, and B is restored to the time
// of the first, which was blind. So only A has the second's record, and C has neither's.
// Returns the ID. The witness runs, with the next one.
inline HostId strand_a_tagged_record(Stage& cluster) {
  const HostId id = cluster.unused_id();
  const auto leave = [&] {
    cluster.world.boot(kHolder)->stop();
    EXPECT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 5min));
  };
  cluster.kill_disk(kC);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.world.start(kWitness, {.host_id = id + 1});
  EXPECT_TRUE(cluster.joins(kHolder) && cluster.joins(kWitness));
  const Storage old_b = cluster.contents(kB);
  leave();
  cluster.world.start(kHolder, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kHolder));
  leave();
  cluster.wait(2min);
  cluster.start_disk(kC);
  cluster.wait(3min);
  cluster.swap_disk(kB, old_b);
  cluster.wait(5min);
  return id;
}

}  // namespace tenure::sim
