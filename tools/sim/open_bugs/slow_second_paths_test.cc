// R201. A host dies, and one of its disks is slow.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowSecondPaths, DelayNoImageOnAnotherArray) {
  Stage cluster({.hosts = 4});
  const std::string lease = image_on(kC);
  ASSERT_THAT(cluster.acquire(kHolder, lease), granted());
  cluster.hide(kHolder, {kB});
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  cluster.slow({kA}, {.latency = 3s}, kForGood);
  const Instant died = cluster.now();
  ASSERT_THAT(cluster.acquire(kRival, lease, 5min), granted());
  EXPECT_LT(to_seconds(cluster.now() - died), to_seconds(kFailover));
}

TEST(OneVerySlowDisk, HardlyDelaysAFailover) {
  for (const Duration latency : {9000ms, 14000ms}) {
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
    EXPECT_LT(call.returned - died, kFailover + 5s);
  }
}

}  // namespace
}  // namespace tenure::sim
