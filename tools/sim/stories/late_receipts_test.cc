// A guest's receipt follows its grant, since a request can fail with a write on one disk.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(LateReceipt, OfARequestThatWasRefusedLeavesTheGuestListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 14s, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  EXPECT_TRUE(call->granted() || cluster.body(kWitness, "vm") == "x");
}

TEST(LateReceipt, IsWrittenByTheNextDaemon) {
  for (Duration delay = 0us; delay < 3ms; delay += 300us) {
    LostStage cluster;
    cluster.run_guest(kHolder, "vm", "x");
    cluster.bury(kHolder);
    const Story::Call& call = cluster.ask(kRival, {.lease = "vm", .wait = 1min, .hold = 10s});
    ASSERT_TRUE(cluster.world.run_until([&] { return call.granted(); }, 1min, 50us));
    cluster.wait(delay);
    cluster.kill_daemon(kRival, 100ms);
    cluster.wait(1min);
    cluster.bury(kRival);
    EXPECT_THAT(cluster.names(kWitness), testing::IsEmpty()) << delay.count();
  }
}

}  // namespace
}  // namespace tenure::sim
