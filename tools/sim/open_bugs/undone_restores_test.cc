// Z11. A majority is restored, and later one of those restores is undone.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(UndoneRestores, BringBackNoHeirThoughAWallClockIsWrong) {
  constexpr HostNumber kVoter = 3;  // It ends the witness's probation.
  Stage cluster({.hosts = 4, .hostility = kHostile});
  const HostId id = cluster.unused_id();
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  cluster.kill_host(kVoter);
  const std::array old{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(1min);
  cluster.reboot(kHolder, {.host_id = id});
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.kill_host(kWitness);
  const Storage later_a = cluster.contents(kA);
  cluster.wait(2min);

  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, old[disk]);
  cluster.world.context().wall_errors[kRival] = -2h;
  cluster.world.start(kRival, {.host_id = id});
  cluster.acquire(kRival, "vm", 5min);
  cluster.world.start(kVoter);
  cluster.wait(2min);
  cluster.hide(kRival, {kA});
  cluster.swap_disk(kA, later_a);
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, "vm", 10s), testing::Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
