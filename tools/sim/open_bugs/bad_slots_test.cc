// H39. A dead host's ring is whole on only two of five disks, so it never has its verdict.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BadSlots, KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost) {
  Stage cluster({.disks = 5});
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.corrupt(kC, cluster.layout().pulse(id, Layout::kPulseSlots - 1));
  for (const DiskNumber disk : {kA, kB}) cluster.kill_disk(disk);
  cluster.world.start(kHolder, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kHolder));
}

}  // namespace
}  // namespace tenure::sim
