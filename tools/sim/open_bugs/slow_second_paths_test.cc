// R201. A host that has lost one path dies, and another of its disks becomes slow.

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

}  // namespace
}  // namespace tenure::sim
