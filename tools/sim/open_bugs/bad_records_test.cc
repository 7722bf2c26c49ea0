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

}  // namespace
}  // namespace tenure::sim
