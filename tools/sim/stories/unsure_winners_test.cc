// Z95. One array keeps restarting, so a host needs all three to be sure of a dead host's will. The
// winner of the takeover has lost its path to one.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class UnsureWinners : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_THAT(cluster.acquire(kHolder, vm), granted());
    cluster.wait(1min);
    cluster.cut({kRival}, {kB}, Cut::kErrors, kForGood);
    cluster.wait(10s);
    winner = &cluster.ask(kRival, vm, 10min);
    cluster.kill_host(kHolder);
    for (int restarts = 0; restarts < 4; ++restarts) {
      cluster.crash_disk(kC, 1ms, 1s);
      cluster.wait(15s);
    }
    ASSERT_FALSE(winner->result);
  }

  Stage cluster{{.seed = GetParam()}};
  const std::string vm = image_on(kA);
  const Story::Call* winner = nullptr;
};

TEST_P(UnsureWinners, KeepOutNoHostThatHasEveryArray) {
  EXPECT_THAT(cluster.acquire(kWitness, vm, 3s), granted());
}

TEST_P(UnsureWinners, AreGrantedOnceTheArrayHasSettled) {
  cluster.wait(30s);
  EXPECT_TRUE(winner->granted());
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnsureWinners, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace tenure::sim
