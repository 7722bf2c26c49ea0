// Arrays that give each LUN a WWID, by which a host tells a snapshot from its disk.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::Not;

class NamedLuns : public testing::Test {
 protected:
  void show_snapshots(const Disks& disks) {
    for (const DiskNumber disk : disks)
      cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
  }

  Stage cluster{{.hostility = {.names_luns = true}}};
};

TEST_F(NamedLuns, AHostWithNothingButSnapshotsGrantsNothing) {
  cluster.wait(2min);
  show_snapshots({kA, kB, kC});
  cluster.wait(500ms);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  EXPECT_THAT(cluster.view(kRival).disks.at(kA).detail, HasSubstr("snapshot or a clone"));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), Not(granted()));
}

TEST_F(NamedLuns, AHostThatBootsOnSnapshotsDoesNotJoin) {
  cluster.kill_host(kRival);
  show_snapshots({kA, kB, kC});
  cluster.world.start(kRival);
  EXPECT_FALSE(cluster.joins(kRival));
}

TEST_F(NamedLuns, AHostWithOneSnapshotGoesOnWithItsOtherDisks) {
  show_snapshots({kA});
  cluster.reboot(kRival);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 2min), granted());
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kForeign);
}

TEST_F(NamedLuns, ARunningHostThatIsMovedToOldSnapshotsStopsNobodyElse) {
  const Storage old[] = {cluster.contents(kA), cluster.contents(kB)};
  cluster.wait(2min);
  for (const DiskNumber disk : {kA, kB}) cluster.divert({kRival}, disk, old[disk], kForGood);
  for (int turn = 0; turn < 12; ++turn) {
    cluster.wait(5s);
    EXPECT_THAT(cluster.acquire(kHolder, std::to_string(turn), 5s), granted());
  }
}

TEST_F(NamedLuns, MaintenanceMovesAClusterToCopies) {
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.world.array(disk).relink();
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
  ASSERT_TRUE(cluster.start_all());
  show_snapshots({kA});
  cluster.wait(1s);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kForeign);
}

TEST_F(NamedLuns, ARepairNamesTheNewLun) {
  cluster.swap_disk(kA, cluster.world.blank_disk());
  cluster.world.array(kA).relink();
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kHolder, kA, true));
  cluster.wait(3min);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kOk);
  show_snapshots({kA});
  cluster.wait(1s);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kForeign);
}

}  // namespace
}  // namespace tenure::sim
