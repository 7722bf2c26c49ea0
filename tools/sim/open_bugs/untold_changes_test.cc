// What a host dies without having told the disks.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

// journal/bugs/R400.md
TEST(UntoldStop, LeavesNoGuestListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.hide(kHolder, {kA, kB, kC});
  cluster.clients(kHolder).release("vm");
  cluster.wait(2 * kFailover);
  EXPECT_THAT(cluster.names(kRival), testing::IsEmpty());
}

}  // namespace
}  // namespace tenure::sim
