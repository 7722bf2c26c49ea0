// One lease that every host asks for again as soon as it has had its turn.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

void expect_turns_on_different_majorities(Stage& cluster, Duration wait, Duration length) {
  const uint32_t hosts = cluster.world.setup().hosts;
  for (HostNumber host = 0; host < hosts; ++host)
    cluster.cut({host}, {host % 3}, Cut::kHoldRequests, kForGood);
  cluster.wait(5s);

  const Ask turn{.lease = "hot", .wait = wait, .hold = 10ms};
  std::vector<const Story::Call*> open(hosts);
  int timeouts = 0;
  for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(20ms)) {
    for (HostNumber host = 0; host < hosts; ++host) {
      if (open[host] != nullptr && !open[host]->result) continue;
      if (open[host] != nullptr && !open[host]->granted()) ++timeouts;
      open[host] = &cluster.ask(host, turn);
    }
  }
  EXPECT_EQ(timeouts, 0);
}

TEST(HotLease, EveryWaiterHasItsTurnWhenHostsReachDifferentMajorities) {
  Stage cluster({.hosts = 80});
  const NoRipening no_ripening(cluster.world);
  expect_turns_on_different_majorities(cluster, kDefaultTimers.fence, 2min);
}

TEST(HotLease, EveryWaiterHasItsTurnThoughEachClaimRipens) {
  constexpr int kHosts = 20;
  Stage cluster({.hosts = kHosts});
  expect_turns_on_different_majorities(cluster, kDefaultTimers.fence + kHosts * kRipe, 6min);
}

}  // namespace
}  // namespace tenure::sim
