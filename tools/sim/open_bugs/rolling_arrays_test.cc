// Arrays are taken down one at a time, and hosts only leave and join.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// T96. C keeps the holder's tagged record, and B alone is no majority of successors.
TEST(RollingArrays, OpenNoDisputeAboutAHostThatLeft) {
  Stage cluster;
  const HostId id = cluster.unused_id();
  const HostId other = *cluster.id_of(kHolder);
  const auto leave = [&] {
    cluster.world.boot(kHolder)->stop();
    ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 5min));
  };
  cluster.kill_disk(kC);
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.world.start(kWitness, {.host_id = id + 1});
  ASSERT_TRUE(cluster.joins(kWitness));
  cluster.start_disk(kC);
  cluster.wait(3min);

  cluster.kill_disk(kC);
  leave();
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  leave();
  cluster.wait(2min);
  cluster.start_disk(kC);
  cluster.wait(3min);

  cluster.kill_disk(kA);
  cluster.world.start(kHolder, {.host_id = other});
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
}

}  // namespace
}  // namespace tenure::sim
