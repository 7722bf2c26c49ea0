// A403. A host leaves just after two disks have.

#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

// The simulator fails a host that disarms with a write in flight.
TEST(Leavers, LetGoOfTheirWritesToDisksThatHaveLeft) {
  ResizeStage cluster(five_that_keep(kAToC));
  cluster.change_until(ResizeStage::Stage::kJoint);
  cluster.hold_sectors(kHolder, {kD}, {cluster.layout().table(), Traffic::kWrites}, 1min);
  cluster.ask(kHolder, "vm");
  ASSERT_TRUE(cluster.all_come_to(ResizeStage::Stage::kSmall, 1min));
  cluster.release(kHolder, "vm");
  cluster.world.boot(kHolder)->stop();
  cluster.wait(1min);
  EXPECT_FALSE(cluster.up(kHolder));
  EXPECT_EQ(cluster.resets(), 0U);
}

}  // namespace
}  // namespace tenure::sim
