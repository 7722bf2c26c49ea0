// One lease that every host asks for again as soon as it has had its turn.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(HotLease, EveryWaiterHasItsTurnWhenHostsReachDifferentMajorities) {
  constexpr uint32_t kHosts = 80;
  Stage cluster({.hosts = kHosts});
  for (HostNumber host = 0; host < kHosts; ++host)
    cluster.cut({host}, {host % 3}, Cut::kHoldRequests, kForGood);
  cluster.wait(5s);

  const Ask turn{.lease = "hot", .wait = cluster.world.setup().timers.fence, .hold = 10ms};
  std::vector<const Story::Call*> open(kHosts);
  int timeouts = 0;
  for (const Instant end = cluster.now() + 2min; cluster.now() < end; cluster.wait(20ms)) {
    for (HostNumber host = 0; host < kHosts; ++host) {
      if (open[host] != nullptr && !open[host]->result) continue;
      if (open[host] != nullptr && !open[host]->granted()) ++timeouts;
      open[host] = &cluster.ask(host, turn);
    }
  }
  EXPECT_EQ(timeouts, 0);
}

}  // namespace
}  // namespace tenure::sim
