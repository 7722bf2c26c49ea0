// R241. A bad record is passed over only after its ID's verdict.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BadRecords, HoldUpNoAcquireBeforeTheVerdict) {
  Stage cluster({.hosts = 4});
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);

  cluster.kill_disk(kC);
  cluster.contents(kA).spoil(cluster.layout().record(id));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 20s), granted());
}

// A614.
TEST(BadRecords, OfAFreeIdHoldUpNoAcquireBesideABadDoor) {
  Stage cluster({.hosts = 4});
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(2min);

  cluster.kill_disk(kC);
  cluster.wait(10s);
  cluster.contents(kA).spoil(cluster.layout().record(id));
  cluster.contents(kA).spoil(cluster.layout().doors(id).first);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), granted());
}

}  // namespace
}  // namespace tenure::sim
