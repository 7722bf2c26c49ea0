// A host that has lost one path dies, and its judges lose another disk.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The judges share only C with the holder, which may have renewed unseen until its expiry. A claim
// then ripens for 1 s longer than the drain, and waits for its host's next pulse.
const Duration kOnOneSharedDisk = kDefaultTimers.expiry + kFailover + 1s + kDefaultTimers.renew;

TEST(SecondPaths, CostOnlyAnExpiryThoughAWitnessDies) {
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
  EXPECT_LT(to_seconds(stage.now() - died), to_seconds(kOnOneSharedDisk));
}

// The array and the witness each die at any time before the verdict.
TEST(SecondPaths, CostOnlyAnExpiryWheneverAWitnessDies) {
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
      EXPECT_LT(to_seconds(stage.now() - died), to_seconds(kOnOneSharedDisk)) << to_seconds(later);
    }
  }
}

}  // namespace
}  // namespace tenure::sim
