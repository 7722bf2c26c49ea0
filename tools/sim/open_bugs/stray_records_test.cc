// I2. One look at the disks cannot tell whether a stray's host runs.

#include "sim/stories/repeated_epochs.h"

namespace tenure::sim {
namespace {

TEST_P(RepeatedEpochs, LetStatusFromTheDisksShowTheLiveHostsLease) {
  lose([&] { judge_the_holder(); });
  EXPECT_EQ(problem_on_the_disks(cluster, lease), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedEpochs, testing::Values(1));

// I3. The rival wakes, and writes its first record and pulse.
TEST(FrozenClaimants, WriteNothingOverTheWinner) {
  struct Story : RepeatedEpochs {
    explicit Story(Point point) : RepeatedEpochs(1) { overtake_the_rival_at(point); }
    void TestBody() override {
      cluster.wait(15s);
      EXPECT_NE(cluster.state_of(kB, kWitness), DiskState::kStale);
    }
  };
  for (const Point point : every_step(12)) Story(point).TestBody();
}

}  // namespace
}  // namespace tenure::sim
