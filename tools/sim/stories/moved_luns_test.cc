// An array gives a lock LUN's number to another LUN, and no connection breaks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(MovedLuns, NoRenewalLandsOnTheOtherLun) {
  for (const uint8_t byte : {0x00, 0x5a}) {
    Stage cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    cluster.wait(1min);
    const Storage stranger = cluster.move_lun(kC, byte);
    cluster.wait(2min);

    EXPECT_TRUE(cluster.contents(kC).same_contents(stranger)) << "it was full of " << int{byte};
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA)), granted());
  }
}

}  // namespace
}  // namespace tenure::sim
