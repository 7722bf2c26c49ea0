// S1. The copies are from when no host ran.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

INSTANTIATE_TEST_SUITE_P(Disks, RestoredTogether, testing::Values(1, 3));

TEST_P(RestoredTogether, AHolderThatNoCopyShowsKeepsItsLease) {
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.world.boot(kHolder)->stop();
  cluster.wait(10s);
  take_copies();
  cluster.world.start(kHolder);
  ASSERT_THAT(ask(kHolder, {.wait = 2min}), granted());
  restore();
  cluster.world.start(kRival);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
