// journal/bugs/Z20.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(FullWill, KeepsALeaseListedWhoseRequestWasRefused) {
  LostStage cluster;
  const uint32_t sectors = cluster.full_layout(kHolder).will_sectors;
  for (uint32_t number = 0; number < sectors / 3; ++number)
    cluster.ask(kHolder, {.lease = std::to_string(number), .wait = 1min});
  cluster.wait(1min);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5s);
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 14s, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  EXPECT_TRUE(call->granted() || std::ranges::count(cluster.names(kWitness), "vm") == 1);
}

}  // namespace
}  // namespace tenure::sim
