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
}

}  // namespace
}  // namespace tenure::sim
