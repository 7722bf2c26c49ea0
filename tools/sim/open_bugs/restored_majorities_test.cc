// Q1. All three disks are restored under running hosts, and the rival waits for none of them.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

class RestoredMajority : public RestoredTogether {};
INSTANTIATE_TEST_SUITE_P(Disks, RestoredMajority, testing::Values(3));

// With one disk these are in stories/restored_together_test.cc, and pass.
TEST_P(RestoredMajority, ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  cluster.wait(1min);
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore();
  cluster.world.start(kRival);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

TEST_P(RestoredMajority, ARivalWaitsThoughTheDisksAreBackAtOnce) {
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore(8s, 10ms);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

// The wall clocks are right.
TEST_P(RestoredMajority, GenerationsRiseThoughTheCopiesShowHostsThatRan) {
  cluster.wait(1min);
  take_copies();
  cluster.wait(10min);
  const Generation first = ask(kHolder, {}).generation;
  const HostId id = cluster.unused_id();
  for (const HostNumber host : {kHolder, kRival}) cluster.kill_host(host);
  cluster.wait(1min);
  restore(0s);
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_GT(ask(kRival, {.wait = 3min}).generation, first);
}

}  // namespace
}  // namespace tenure::sim
