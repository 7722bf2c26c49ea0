// R920. The holder's next pulse reaches only C, and no disk has a WWID.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(MinorityPulses, DelayNoFailover) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  cluster.wait(1min);
  const Story::Call& call = cluster.ask(kRival, "vm", 2min);
  cluster.wait_for_renewal(kHolder);
  const Instant cut = cluster.now();
  cluster.hide(kHolder, {kA, kB});
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LE(to_seconds(call.returned - cut), to_seconds(kFailover));
}

}  // namespace
}  // namespace tenure::sim
