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

// The marks have room for one order, and each takes up to 3 s to be heard.
TEST(ManyOrders, LetEachHostsLeaseMoveWithinTenSeconds) {
  constexpr HostNumber kHosts = 20;
  Stage cluster({.hosts = kHosts});
  for (HostNumber host = kWitness + 1; host < kHosts; ++host)
    ASSERT_THAT(cluster.acquire(host, fmt::format("vm-{}", host)), granted());
  cluster.wait(1min);
  const Instant ordered = cluster.now();
  std::vector<const Story::Call*> calls;
  for (HostNumber host = kWitness + 1; host < kHosts; ++host) {
    cluster.clients(kWitness).fence(cluster.world.boot(host)->options().name, [](auto) {});
    calls.push_back(&cluster.ask(kRival, fmt::format("vm-{}", host), 5min));
  }
  for (const Story::Call* call : calls) ASSERT_THAT(cluster.await(*call), granted());
  EXPECT_LE(to_seconds(cluster.now() - ordered), 10);
}

}  // namespace
}  // namespace tenure::sim
