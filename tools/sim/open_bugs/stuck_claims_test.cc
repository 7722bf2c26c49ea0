// H16. An array goes away with a write of a host that is claiming its ID, and a rival wins.

#include "sim/stories/lost_claim.h"

namespace tenure::sim {
namespace {

TEST(StuckClaims, AHostThatLosesItsClaimIsNotReset) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  const HostId id = unclaimed_id(cluster);
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.when(kHolder, Moment::kWriteSent, [&](DiskNumber) {
    cluster.stall({kC}, 10min);
    // As a rival would.
    const Buffer headers = cluster.contents(kB).read(Layout::kHeaders.first, 2);
    const Extent door =
        ExtentBuilder(decode_headers(*headers).cluster.id, cluster.layout().door(id, 1))
            .begin_sector({1, 0})
            .finish();
    cluster.contents(kB).write(door.first, *door.data);
  });
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(5min);

  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
