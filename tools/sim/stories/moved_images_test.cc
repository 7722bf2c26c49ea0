// K712 and K737. A lease that names a disk which has left may write to any array.

#include "sim/stories/moved_image_stage.h"

namespace tenure::sim {
namespace {

// A holder's host adds the other disks to its entry. One of release 0.5.0 does not, and nor does
// one that is dead by then, so each story is told both ways.
class MovedImages : public testing::TestWithParam<bool> {
 protected:
  void hold_through_the_removal(Ask ask) {
    if (!GetParam()) cluster.world.context().defences_off.insert("a-holder-outlives-its-disk");
    ASSERT_THAT(cluster.get(kHolder, std::move(ask)), granted());
    ASSERT_EQ(cluster.change(), "");
  }
  void lose_the_holder(Ask ask) {
    hold_through_the_removal(std::move(ask));
    cluster.stall_the_image();
    cluster.kill_host(kHolder);
  }

  MovedImageStage cluster;
};
INSTANTIATE_TEST_SUITE_P(EntryIsWidened, MovedImages, testing::Bool());

TEST_P(MovedImages, AreDrainedForATakerThatNamesTheirDisk) {
  lose_the_holder(cluster.by_its_former_disk());
  cluster.wait(2min);
  EXPECT_EQ(cluster.view(kWitness, {cluster.lease}).leases.at(0).undrained, DiskSet().set(kC));
  cluster.expect_a_grant_once_it_has_drained(kRival, cluster.by_its_disk());
}

TEST_P(MovedImages, AreDrainedForATakerThatNamesTheDiskThatLeft) {
  lose_the_holder(cluster.by_its_former_disk());
  cluster.expect_a_grant_once_it_has_drained(kRival, cluster.by_its_former_disk());
}

TEST_P(MovedImages, AreDrainedAfterAReader) {
  Ask reader = cluster.by_its_former_disk();
  reader.shared = true;
  lose_the_holder(reader);
  cluster.expect_a_grant_once_it_has_drained(kRival, cluster.by_its_disk());
}

TEST_P(MovedImages, AreDrainedThoughTheDeadHoldersIdIsInUseAgain) {
  const HostId id = *cluster.id_of(kHolder);
  lose_the_holder(cluster.by_its_former_disk());
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder, 2min));
  cluster.expect_a_grant_once_it_has_drained(kRival, cluster.by_its_disk());
}

TEST_P(MovedImages, AreDrainedAfterAHolderIsKilledOnALiveHost) {
  hold_through_the_removal(cluster.by_its_former_disk());
  cluster.stall_the_image();
  cluster.clients(kHolder).crash_holder(cluster.lease);
  cluster.expect_a_grant_once_it_has_drained(kRival, cluster.by_its_disk());
}

TEST(RemovedDisks, LeaveAHolderUnmappedThoughOthersGetTheirNumbers) {
  MovedImageStage cluster;
  ASSERT_THAT(cluster.get(kHolder, cluster.by_its_former_disk()), granted());
  ASSERT_EQ(cluster.change(), "");
  ASSERT_EQ(cluster.change(), "");
  cluster.stall_the_image();
  cluster.kill_host(kHolder);
  cluster.expect_a_grant_once_it_has_drained(kRival, {.lease = cluster.lease, .names_disk = false});
}

TEST(RemovedDisks, KeepNoLeaseOfAGuestFromIt) {
  MovedImageStage cluster;
  cluster.change_until(ResizeStage::Stage::kJoint);
  Ask during = cluster.by_its_former_disk(10s);
  during.lease = cluster.lease_on(kD);
  EXPECT_THAT(cluster.get(ResizeStage::kLeader, during), granted());
  ASSERT_EQ(cluster.await_outcome(), "");
  EXPECT_THAT(cluster.get(kHolder, cluster.by_its_former_disk()), granted());
}

}  // namespace
}  // namespace tenure::sim
