// Disks from before a maintenance, beside disks from after it.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class Revisions : public Stage {
 public:
  void kill_all() {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
  }
  bool maintains(DiskSet without = {}) {
    kill_all();
    return Maintainer(world, kWitness, {.without = without}).await();
  }

  Label label(DiskNumber disk) {
    return decode_headers(*contents(disk).read(Layout::kHeaders.first, 2));
  }

  // Only C has had the maintenance, and no host runs.
  void restore_a_majority() {
    const std::array copies{contents(kA), contents(kB)};
    ASSERT_TRUE(maintains());
    for (const DiskNumber disk : {kA, kB}) swap_disk(disk, copies[disk]);
    wait(1s);
  }

  // Returns what the old disk holds.
  Storage replace_c() {
    wait(2min);
    Storage old = contents(kC);
    swap_disk(kC, world.blank_disk());
    wait(5s);
    EXPECT_TRUE(repair(kRival, kC));
    wait(2min);
    return old;
  }
};

TEST(LaterRevision, StopsAJoinThatReadsItLate) {
  Revisions cluster;
  cluster.restore_a_majority();
  cluster.stall({kC}, 3s);
  Boot& boot = cluster.world.start(kHolder);
  EXPECT_FALSE(cluster.joins(kHolder));
  EXPECT_THAT(boot.daemon().fatal_error(), HasSubstr("run `tenure maintain` again"));
}

TEST(LaterRevision, StopsTheGrantsOfAHostThatHasJoinedEvenIfItThenFails) {
  Revisions cluster;
  cluster.restore_a_majority();
  cluster.stall({kC}, 3min);
  cluster.world.start(kHolder);
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(4min);
  for (const bool fails : {false, true}) {
    if (fails) cluster.hide(kHolder, {kC});
    const AcquireResult refused = cluster.acquire(kHolder, image_on(kA), 2min);
    EXPECT_THAT(refused, testing::Not(granted()));
    EXPECT_THAT(refused.reason, HasSubstr("run `tenure maintain` again"));
  }
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(LaterRevision, IsNotLeftByRunsThatOpenedOnlyOneDisk) {
  Revisions cluster;
  cluster.kill_all();
  for (uint32_t revision = 1; revision <= 2; ++revision) {
    Maintainer run(cluster.world, kWitness, {});
    ASSERT_TRUE(cluster.world.run_until(
        [&] { return cluster.label(kA).cluster.revision == revision; }, 5min, 20us));
    run.kill();
    cluster.wait(1s);
    ASSERT_EQ(cluster.label(kC).state, Label::State::kSealed);
  }
  ASSERT_TRUE(cluster.maintains(DiskSet().set(kA)));
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), 1min), granted());
  EXPECT_TRUE(cluster.repair(kHolder, kA, true));
}

TEST(AbandonedMaintenance, LeavesASpareHeaderThatHostsCanJoinBy) {
  Revisions cluster;
  cluster.kill_all();
  const auto spare = [&] { return *cluster.contents(kC).read(Layout::kHeaders.first + 1, 1); };
  const Bytes before = spare();
  Maintainer run(cluster.world, kWitness, {});
  ASSERT_TRUE(cluster.world.run_until([&] { return spare() != before; }, 5min, 1ms));
  run.kill();
  for (const DiskNumber disk : {kA, kB})
    cluster.contents(disk).write(Layout::kHeaders.first, Bytes(kSectorBytes, 0x5a));
  EXPECT_TRUE(cluster.start_all());
}

TEST(RetiredDisk, IsStillKnownAfterTwoMaintenances) {
  Revisions cluster;
  const Storage retired = cluster.replace_c();
  ASSERT_TRUE(cluster.maintains());
  ASSERT_TRUE(cluster.maintains());
  cluster.world.array(kC).divert(kWitness, retired);
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.view(kWitness).disks[kC].detail, HasSubstr("has been replaced"));
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);
  EXPECT_FALSE(cluster.maintains());
}

// An upgraded cluster may have forgotten a replacement, and a restored disk looks the same.
TEST(RetiredDisk, ThatIsNotKnownAsOneVouchesForNoDrain) {
  Revisions cluster;
  const Storage retired = cluster.contents(kC);
  ASSERT_TRUE(cluster.maintains());
  cluster.world.array(kC).divert(kWitness, retired);
  ASSERT_TRUE(cluster.maintains());
  cluster.world.start(kHolder);
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kC), 1min), testing::Not(granted()));
  ASSERT_TRUE(cluster.repair(kHolder, kC, true));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kC), 2min), granted());
}

}  // namespace
}  // namespace tenure::sim
