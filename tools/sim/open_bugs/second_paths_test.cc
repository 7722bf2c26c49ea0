// K18: a judge that hears only one of a dead host's disks waits for its witnesses.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SecondPaths, DelayNoFailoverThoughAWitnessDies) {
  Stage stage({.hosts = 4});
  const std::string lease = image_on(kC);
  ASSERT_THAT(stage.acquire(kHolder, lease), granted());
  stage.wait(2min);
  stage.hide(kHolder, {kB});
  stage.wait(30s);
  stage.wait_for_renewal(kHolder);
  const Instant died = stage.now();
  stage.kill_host(kHolder);
  stage.kill_disk(kA);
  const Story::Call& heir = stage.ask(kRival, lease, 5min);
  stage.wait(32s);
  stage.wait_for_renewal(kWitness);
  stage.kill_host(kWitness);

  ASSERT_THAT(stage.await(heir), granted());
  EXPECT_LT(to_seconds(stage.now() - died), to_seconds(stage.world.setup().timers.fence + 3s));
}

}  // namespace
}  // namespace tenure::sim
