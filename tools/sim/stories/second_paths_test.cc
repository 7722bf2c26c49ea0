// A host that has lost one path dies, and its judges lose another disk.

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
  EXPECT_LT(to_seconds(stage.now() - died),
            to_seconds(stage.world.setup().timers.fence + 3s + kRipe));
}

// The array and the witness each die at any time before the verdict.
TEST(SecondPaths, DelayNoFailoverWheneverAWitnessDies) {
  for (Duration later = 0s; later < 36s; later += 5s) {
    for (const Duration array_dies : {0us, later}) {
      Stage stage({.hosts = 4});
      const std::string lease = image_on(kC);
      ASSERT_THAT(stage.acquire(kHolder, lease), granted());
      stage.hide(kHolder, {kB});
      stage.wait(1min);
      stage.wait_for_renewal(kHolder);
      const Instant died = stage.now();
      stage.kill_host(kHolder);
      const Story::Call& heir = stage.ask(kRival, lease, 5min);
      stage.wait(array_dies);
      stage.kill_disk(kA);
      stage.wait(later - array_dies);
      stage.kill_host(kWitness);

      ASSERT_THAT(stage.await(heir), granted());
      // A witness that dies just after the array may have used the leave to do without B.
      const Duration ripening = kRipe + (later < 6 * kRipe ? later : 0s);
      EXPECT_LT(to_seconds(stage.now() - died), to_seconds(kFailover + ripening))
          << to_seconds(later);
    }
  }
}

}  // namespace
}  // namespace tenure::sim
