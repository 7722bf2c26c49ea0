// R500. A maintenance that leaves a disk out steps ahead of the date, or misses what that disk has.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

Generation floor_after_maintenance(Stage& cluster, DiskSet without) {
  cluster.wait(1min);
  Maintainer run(cluster.world, kWitness, {.without = without});
  run.await();
  return run.result().value().value().cluster.floor;
}

TEST(SteppedFloors, AreOutdoneAfterARestoreThoughTheHostsHadDied) {
  Stage cluster;
  const std::array backup{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  const Generation undone = floor_after_maintenance(cluster, DiskSet().set(kC));
  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, backup[disk]);
  EXPECT_GT(floor_after_maintenance(cluster, {}), undone);
}

// C is cut off, and B backed up, while every host has left. So only A shows the holder at all.
TEST(SteppedFloors, OutdoAWrongClockThatRanOnlyAfterAnOrderlyStop) {
  Stage cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.world.boot(host)->stop();
  cluster.wait(10s);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  const Storage old_b = cluster.contents(kB);
  cluster.kill_disk(kC);
  cluster.world.context().wall_errors[kHolder] = std::chrono::years(100);
  cluster.world.start(kHolder);
  const Generation hidden = cluster.acquire(kHolder, image_on(kB), 10min).generation;
  cluster.kill_host(kHolder);
  cluster.start_disk(kC);
  cluster.swap_disk(kB, old_b);
  EXPECT_GT(floor_after_maintenance(cluster, DiskSet().set(kA)), hidden);
}

}  // namespace
}  // namespace tenure::sim
