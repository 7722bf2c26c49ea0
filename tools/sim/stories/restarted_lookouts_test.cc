// A restart of every daemon, as in an upgrade, must not put off a failover that is under way.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(RestartedLookouts, KeepTheirClocksOnADeadHost) {
  for (Duration after = 13s; after < kDefaultTimers.fence; after += 5s) {
    SCOPED_TRACE(to_seconds(after));
    Stage cluster;
    cluster.wait(1min);
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    // If both were down at once, neither could rule out a restore.
    cluster.wait(after - 4s);
    cluster.kill_daemon(kRival, 100ms);
    cluster.wait(4s);
    cluster.kill_daemon(kWitness, 100ms);
    cluster.wait(200ms);

    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
    EXPECT_LT(cluster.now() - died, kFailover + 1s);
  }
}

}  // namespace
}  // namespace tenure::sim
