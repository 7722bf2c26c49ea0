// journal/bugs/R204.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(LoneSurvivor, LosesNoTimeByARestartWhileAnArrayIsDown) {
  Stage cluster({.hosts = 2});
  cluster.acquire(kHolder, image_on(kB));
  cluster.kill_disk(kA);
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  cluster.wait(30s);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 29s), granted());
}

}  // namespace
}  // namespace tenure::sim
