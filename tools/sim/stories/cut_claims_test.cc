// T602. The power fails again just as a host has closed its ID's door.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(CutClaims, CostTheNextBootOneFenceTime) {
  Stage cluster;
  const HostId id = cluster.id_of(kHolder).value();
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(10min);
  cluster.world.start(kHolder, {.host_id = id});
  const auto is_closed = [&] {
    return std::ranges::all_of(std::array{kA, kB, kC}, [&](DiskNumber disk) {
      const Buffer door = cluster.contents(disk).read(cluster.layout().door(id, 2), 1);
      return stamp_of(sector_at(*door, 0)).epoch == 2;
    });
  };
  cluster.wait(30s);
  ASSERT_TRUE(cluster.world.run_until(is_closed, 1min, 50us));
  cluster.kill_host(kHolder);
  cluster.wait(10min);

  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(kDefaultTimers.longest_fence() + 19s);
  EXPECT_EQ(cluster.id_of(kHolder), id);
}

}  // namespace
}  // namespace tenure::sim
