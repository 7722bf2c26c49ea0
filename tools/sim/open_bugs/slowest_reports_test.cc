// T89: every report reads the whole table, a little in each round trip.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowestReports, AreGivenOfALargeTable) {
  World world({.hosts = 800});
  Story story(world);
  for (HostNumber host = 0; host < 2; ++host) world.start(host);
  story.wait(1min);
  story.slow({kA, kB, kC}, {.latency = 2s}, 3min);
  story.wait(1min);
  EXPECT_EQ(story.status(0, {"vm"}).value().problem, "");
  expect_none(story.failures());
}

// R562: in a fleet of over 16 hosts, only one of those that ask at once may hurry.
TEST(SlowestReports, AreGivenToTwoHostsThatAskAtOnce) {
  Stage cluster({.hosts = 20});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 1950ms}, kForGood);
  size_t failed = 0;
  for (int turn = 0; turn < 5000 && failed == 0; ++turn) {
    cluster.wait(20s + turn % 200 * 100ms);
    cluster.world.boots(kWitness).back().clients().status(
        {"vm"}, [&](const ClusterStatus& seen) { failed += !seen.problem.empty(); });
    failed += !cluster.view(kRival, {"vm"}).problem.empty();
  }
  EXPECT_EQ(failed, 0);
}

}  // namespace
}  // namespace tenure::sim
