// H19. A maintenance leaves out the only disk that remembers a host whose wall clock was far ahead.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

// C is cut off, and B backed up, while no host runs. So only A shows the holder at all.
TEST(HiddenLeaps, AreOutdoneByAMaintenanceHoweverFarAhead) {
  Stage cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  const Storage old_b = cluster.contents(kB);
  cluster.kill_disk(kC);
  cluster.world.context().wall_errors[kHolder] = std::chrono::years(100);
  cluster.world.start(kHolder);
  const Generation hidden = cluster.acquire(kHolder, image_on(kB), 10min).generation;
  cluster.kill_host(kHolder);
  cluster.start_disk(kC);
  cluster.swap_disk(kB, old_b);
  cluster.wait(1min);
  Maintainer run(cluster.world, kWitness, {.without = DiskSet().set(kA)});
  ASSERT_TRUE(run.await());
  EXPECT_GT((*run.result())->cluster.floor, hidden);
}

}  // namespace
}  // namespace tenure::sim
