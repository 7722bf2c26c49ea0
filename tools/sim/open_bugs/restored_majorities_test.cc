// Q1. All three disks are restored under running hosts, and the rival waits for none of them.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

class RestoredMajority : public RestoredTogether {};
INSTANTIATE_TEST_SUITE_P(Disks, RestoredMajority, testing::Values(3));

// With one disk these are in stories/restored_together_test.cc, and pass.
TEST_P(RestoredMajority, ARivalWaitsThoughTheDisksAreBackAtOnce) {
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore(8s, 10ms);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

// The copies show only the holder's last life, and its new ID as free.
TEST_P(RestoredMajority, AnIdThatTheCopiesShowAsFreeIsNotTakenTwice) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  const HostId id = cluster.unused_id();
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(1min);
  restore();
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_FALSE(cluster.joins(kRival, 3min));
}

}  // namespace
}  // namespace tenure::sim
