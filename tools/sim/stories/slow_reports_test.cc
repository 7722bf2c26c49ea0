// T89: every report reads the whole table, a little in each round trip.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowReports, AreGivenOfALargeTable) {
  World world({.hosts = 800});
  Story story(world);
  for (HostNumber host = 0; host < 2; ++host) world.start(host);
  story.wait(1min);
  story.slow({kA, kB, kC}, {.latency = 1s}, 3min);
  story.wait(1min);
  EXPECT_EQ(story.status(0, {"vm"}).value().problem, "");
}

// T501.
TEST(SlowReports, AreAlwaysGivenOnTheSlowestArrays) {
  Stage cluster({.hosts = 12});
  cluster.reboot(kRival, {.follows_cordons = true});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 1950ms}, kForGood);
  for (int turn = 0; turn < 5000; ++turn) {
    cluster.wait(5s + turn % 200 * 100ms);
    ASSERT_EQ(cluster.view(kRival, {"vm"}).problem, "");
  }
}

}  // namespace
}  // namespace tenure::sim
