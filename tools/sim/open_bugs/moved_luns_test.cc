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

TEST(MovedLuns, AClaimThatIsBegunASecondLaterMissesTheOtherLun) {
  for (Duration phase = 0s; phase < 10s; phase += 500ms) {
    Stage cluster;
    cluster.acquire(kHolder, "held");
    cluster.wait(1min + phase);
    const Storage stranger = cluster.move_lun(kC, 0x5a);
    cluster.wait(1s);
    cluster.acquire(kHolder, image_on(kB));
    cluster.wait(30s);

    EXPECT_TRUE(cluster.contents(kC).same_contents(stranger)) << to_seconds(phase);
  }
}

}  // namespace
}  // namespace tenure::sim
