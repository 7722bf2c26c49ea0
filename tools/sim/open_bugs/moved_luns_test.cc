// An array gives a lock LUN's number to another LUN, between a host's look and its write.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

const Setup kOnLuns{.hostility = {.numbers_luns = true}};

TEST(MovedLuns, AWriteThatIsOnItsWayMissesTheOtherLun) {
  Stage cluster(kOnLuns);
  cluster.wait(1min);
  std::optional<Storage> stranger;
  cluster.when(kHolder, Moment::kWriteSent,
               [&](DiskNumber) { stranger = cluster.move_lun(kC, 0x5a); });
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  cluster.wait(1min);

  EXPECT_TRUE(cluster.contents(kC).same_contents(stranger.value()));
}

TEST(MovedLuns, ARenewalMissesALunThatTookTheNumberDuringAStall) {
  Stage cluster(kOnLuns);
  cluster.wait(1min);
  cluster.stall({kC}, 15s);
  const Storage stranger = cluster.move_lun(kC, 0x5a);
  cluster.wait(1min);

  EXPECT_TRUE(cluster.contents(kC).same_contents(stranger));
}

}  // namespace
}  // namespace tenure::sim
