// A change in the number of disks that loses its host and two arrays.

#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

// A204.
TEST(JointStep, EndsWithNoOperatorThoughAnOldDiskAndANewOneAreDown) {
  ResizeStage cluster;
  cluster.change_until(ResizeStage::Stage::kJoint);
  cluster.wait(100ms);
  cluster.kill_disk(kA);
  cluster.kill_disk(kE);
  cluster.kill_host(ResizeStage::kLeader);
  cluster.wait(10min);
  EXPECT_FALSE(cluster.step_of(kRival).is_joint());
}

// The hosts are blind, so they cannot let two disks go. A may come back, so they cannot keep five.
TEST(JointStep, EndsWithNoOperatorAfterAPowerLossWithAnOldDiskDown) {
  ResizeStage cluster;
  cluster.change_until(ResizeStage::Stage::kJoint);
  cluster.wait(100ms);
  power_off(cluster);
  cluster.kill_disk(kA);
  cluster.start_all();
  cluster.wait(10min);
  EXPECT_FALSE(cluster.step_of(kRival).is_joint());
}

}  // namespace
}  // namespace tenure::sim
