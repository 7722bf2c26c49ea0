// A410. A dead holder that a rollback hides may have its image on the array that is to be replaced.

#include "sim/stories/replace_stage.h"

namespace tenure::sim {
namespace {

// The holder lacks C, and is granted under leave. No other host gets a drain check through to A.
TEST(HiddenHolders, KeepTheirArrayFromBeingReplacedWithoutTheOperatorsWord) {
  Replacing cluster;
  cluster.hide(kHolder, {kC});
  cluster.wait(20s);
  ASSERT_THAT(cluster.acquire(kHolder, "first"), granted());
  ASSERT_TRUE(cluster.release(kHolder, "first"));
  const Storage old = cluster.contents(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  cluster.kill_host(kHolder);
  cluster.stall({kA}, kForGood, Traffic::kWrites);
  cluster.wait(2ms);
  cluster.roll_back_unseen(kB, old);
  cluster.contents(kA) = cluster.world.blank_disk();  // No host can read the claim there.
  cluster.wait(2min);
  EXPECT_THAT(cluster.replace(kA, cluster.plug_in(kA), /*vacated=*/false),
              HasSubstr("add --vacated"));
}

}  // namespace
}  // namespace tenure::sim
