// A host with a wrong date waits for its ID after a power loss, and another joins meanwhile.

#include "protocol/layout/record.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(LateLeaps, AreNotMadeBesideAHostThatJoinedDuringTheWait) {
  Stage cluster;
  cluster.wait(1min);
  const HostId own = *cluster.id_of(kRival);
  const HostId free = cluster.unused_id();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.world.context().wall_errors[kRival] = std::chrono::years(5);
  cluster.world.start(kHolder, {.host_id = free});
  cluster.wait(1s);
  cluster.world.start(kRival, {.host_id = own});
  ASSERT_TRUE(cluster.joins(kHolder));
  const SectorNo record = cluster.layout().record(free);
  const Generation before =
      decode_record(sector_at(*cluster.contents(kA).read(record, 1), 0)).highest;

  ASSERT_TRUE(cluster.joins(kRival));
  const AcquireResult result = cluster.acquire(kRival, "vm", 2min);
  ASSERT_THAT(result, granted());
  EXPECT_LT(result.generation - before, Duration(10min).count());
}

}  // namespace
}  // namespace tenure::sim
