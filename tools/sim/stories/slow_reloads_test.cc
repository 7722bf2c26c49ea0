// H30: every daemon restarts beside one slow array, in a table for 800.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowReloads, GrantAgainSoon) {
  World world({.hosts = 800});
  Story story(world);
  for (const HostNumber host : {kHolder, kRival, kWitness}) world.start(host);
  story.wait(1min);
  story.slow({kA}, {.latency = 3s}, kForGood);
  story.wait(5s);
  for (const HostNumber host : {kHolder, kRival, kWitness}) story.kill_daemon(host, 100ms);
  story.wait(1s);
  EXPECT_THAT(story.acquire(kHolder, image_on(kC), 70s), granted());
  EXPECT_THAT(story.failures(), testing::IsEmpty());
}

}  // namespace
}  // namespace tenure::sim
