// C1. A bad record is passed over only after its ID's verdict, and the verdict needs the record.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BadRecords, OfAHostThatHasJustDiedHoldUpNoAcquire) {
  Stage cluster({.hosts = 4});
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);

  cluster.kill_disk(kC);
  cluster.contents(kA).spoil(cluster.layout().record(id));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 5min), granted());
}

}  // namespace
}  // namespace tenure::sim
