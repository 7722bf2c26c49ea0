// A600. A request that still names a removed disk is believed once another disk has that number.

#include "sim/stories/moved_image_stage.h"

namespace tenure::sim {
namespace {

TEST(ReusedNumbers, LeaveAGuestThatNamesOneUnmapped) {
  MovedImageStage cluster;
  ASSERT_THAT(cluster.get(kHolder, cluster.by_its_former_disk()), granted());
  ASSERT_EQ(cluster.change(), "");
  ASSERT_EQ(cluster.change(), "");
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.get(kRival, cluster.by_its_former_disk(1min)), granted());
  cluster.wait(1s);
  EXPECT_EQ(cluster.view(kWitness, {cluster.lease}).leases.at(0).image_disks, kAToE);
}

}  // namespace
}  // namespace tenure::sim
