// I2. One look at the disks cannot tell whether a stray's host runs.

#include "sim/stories/repeated_epochs.h"

namespace tenure::sim {
namespace {

TEST_P(RepeatedEpochs, LetStatusFromTheDisksShowTheLiveHostsLease) {
  lose([&] { judge_the_holder(); });
  EXPECT_EQ(problem_on_the_disks(cluster, lease), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedEpochs, testing::Values(1));

}  // namespace
}  // namespace tenure::sim
