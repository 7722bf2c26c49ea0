// R803. A host that obeys an order on slow arrays is reset before it can state its short span.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowOrders, LetAFencedHostsLeaseMoveWithinTenSeconds) {
  Stage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 2s}, kForGood);
  cluster.wait(20s);
  cluster.clients(kWitness).fence(cluster.world.boot(kHolder)->options().name, [](auto) {});
  const Instant ordered = cluster.now();
  ASSERT_THAT(cluster.acquire(kRival, "vm", 5min), granted());
  EXPECT_LE(to_seconds(cluster.now() - ordered), 10);
}

}  // namespace
}  // namespace tenure::sim
