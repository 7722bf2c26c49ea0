// An array gives a lock LUN's number to another LUN, between a host's look and its write.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(MovedLuns, AWriteThatIsOnItsWayMissesTheOtherLun) {
  Stage cluster;
  cluster.wait(1min);
  std::optional<Storage> stranger;
  cluster.when(kHolder, Moment::kWriteSent,
               [&](DiskNumber) { stranger = cluster.move_lun(kC, 0x5a); });
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  cluster.wait(1min);

  EXPECT_TRUE(cluster.contents(kC).same_contents(stranger.value()));
}

}  // namespace
}  // namespace tenure::sim
