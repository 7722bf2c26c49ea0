// One array is much slower than the others, and the lease's image is not on it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OneSlowDisk, HardlyDelaysAFailover) {
  for (const Duration latency : {1200ms, 2500ms, 6000ms}) {
    SCOPED_TRACE(to_seconds(latency));
    Stage cluster({.hosts = 6});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    cluster.slow({kA}, {.latency = latency}, kForGood);
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LT(call.returned - died, kFailover + kRipe + 5s);
  }
}

// T204.
TEST(OneSlowDisk, LeavesAFailoverWithinItsPromise) {
  for (Duration latency = 500ms; latency < 1500ms; latency += 50ms) {
    Stage cluster({.hosts = 6});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
    cluster.wait(1min);
    cluster.slow({kA}, {.latency = latency}, kForGood);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    EXPECT_THAT(cluster.await(call), granted());
    // From 1.2 s on, the disk no longer keeps up.
    const Duration ripening = latency < 1200ms ? 0s : kRipe;
    EXPECT_LE(to_seconds(call.returned - died - ripening), to_seconds(kFailover))
        << to_seconds(latency);
  }
}

TEST(OneSlowDisk, DoesNotSetThePaceOfAcquires) {
  for (const Duration latency : {100ms, 300ms, 1000ms}) {
    SCOPED_TRACE(to_seconds(latency));
    Stage cluster;
    cluster.slow({kA}, {.latency = latency}, kForGood);
    cluster.wait(30s);
    for (int lease = 0; lease < 100; ++lease) {
      const Instant asked = cluster.now();
      const Story::Call& call = cluster.ask(kHolder, std::to_string(lease));
      ASSERT_THAT(cluster.await(call), granted());
      ASSERT_LT(to_seconds(call.returned - asked), 0.1);
      cluster.wait(500ms);
    }
  }
}

}  // namespace
}  // namespace tenure::sim
