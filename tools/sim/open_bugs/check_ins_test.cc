// R800. Most connections break for a moment. No host dies, and no disk has lost anything.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BriefCheckIns, LeaveALoneHostItsDisksWithinTwoSeconds) {
  Stage cluster({.hosts = 1});
  const HostId own = cluster.id_of(kHolder).value();
  cluster.corrupt(kA, cluster.layout().doors(own == 1 ? 2 : 1).first);
  cluster.blip({kHolder}, {kB, kC});
  cluster.wait(2s);
  EXPECT_EQ(cluster.state_of(kB, kHolder), DiskState::kOk);
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);
}

TEST(BriefCheckIns, HoldUpNoBallotOnceTheDisksAreBack) {
  Stage cluster;
  cluster.wait(1min);
  const Story::Call& call = cluster.ask(kRival, "vm", 1min);
  cluster.upon(kRival, {Moment::kReadSent, 1}, [&] {
    for (const DiskNumber disk : cluster.world.all_disks()) cluster.crash_disk(disk, 0ms, 3s);
  });
  const Instant back = cluster.now() + 3s;
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(to_seconds(call.returned - back), 1.5);
}

}  // namespace
}  // namespace tenure::sim
