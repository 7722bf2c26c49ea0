// H56. A dead host's ring can be read on only one disk, so it never has its verdict.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

TEST(UnreadableSlots, KeepNoLeaseFromMovingWhileAnArrayIsDown) {
  Stage cluster;
  cluster.acquire(kHolder, image_on(kC));
  cluster.wait(1min);
  const SectorNo sector = slot_of(cluster, kHolder);
  cluster.kill_disk(kA);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.contents(kB).spoil(sector);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 10min), granted());
}

}  // namespace
}  // namespace tenure::sim
