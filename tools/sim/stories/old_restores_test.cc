// R320. Two arrays were restored long ago, one at a time, and each lost dead hosts' last pulses.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OldRestores, MakeNoDiskLookUnsharedToANewDaemon) {
  Stage cluster({.hosts = 30});
  for (const DiskNumber disk : {kA, kB}) {
    cluster.wait(20s);
    const Storage old = cluster.contents(disk);
    cluster.wait(20s);
    for (HostNumber host = 10 + disk; host < 16; host += 2) cluster.kill_host(host);
    cluster.wait(1s);
    cluster.swap_disk(disk, old);
    cluster.wait(3min);
  }
  cluster.kill_disk(kC);
  cluster.wait(1min);

  // Its audit is slow, so a new daemon sees those pulses before their hosts' verdicts.
  auto& reached = cluster.world.context().reached;
  reached.clear();
  const Range doors_and_notices =
      Range::between(cluster.layout().doors(1).first, cluster.layout().marks());
  for (int restart = 0; restart < 10; ++restart) {
    cluster.kill_daemon(restart, 1s);
    cluster.hold_sectors(restart, {kA, kB}, {doors_and_notices}, 2s + 500ms * restart);
    cluster.wait(10s);
  }
  cluster.wait(1min);
  EXPECT_FALSE(reached.contains("divergence: a disk lacks a peer's pulse"));
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
