// Arrays that serve hosts by turns, and have the least capacity that the manual allows.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// O3. One host of 800 runs. The others' load begins just as it reads the table.
TEST(FairArrays, ResetNobodyAsLoadBeginsOnALargeTable) {
  for (Duration later = 1ms; later < 40ms; later += 9ms) {
    World world({.hosts = 800, .queue = disk::QueuePolicy::kFair});
    Story story(world);
    world.start(kHolder);
    Speed least{.iops = 1600, .mib_s = 12.5, .crowd_of_hosts = true};
    story.slow({kA, kB, kC}, least, kForGood);
    story.wait(30s);

    story.ask(kHolder, "vm", 1min);
    story.wait(later);
    least.crowd = 799;
    story.slow({kA, kB, kC}, least, kForGood);
    story.wait(45s);
    EXPECT_EQ(story.resets(), 0) << to_seconds(later);
  }
}

}  // namespace
}  // namespace tenure::sim
