// An array goes away with a write of a host that is claiming its ID, and the claim is held up.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(StuckClaims, AHostThatHasNotJoinedIsNotReset) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.when(kHolder, Moment::kWriteSent, [&](DiskNumber) {
    cluster.stall({kC}, 10min);
    cluster.stall({kB}, 20s);
  });
  cluster.world.start(kHolder);
  cluster.wait(5min);

  EXPECT_EQ(cluster.resets(), 0);
}

TEST(StuckClaims, AClaimThatFailsHasSentNothingToADiskThatWasSilent) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  const HostId id = cluster.unused_id();
  cluster.world.start(kHolder, {.host_id = id});
  cluster.upon(kHolder, {Moment::kReadServed, 8}, [&] { cluster.stall({kC}, 10min); });
  cluster.upon(kHolder, {Moment::kWriteSent, 1}, [&] {
    for (const DiskNumber disk : {kA, kB}) {
      for (const Epoch epoch : {1, 2}) cluster.corrupt(disk, cluster.layout().door(id, epoch));
    }
  });
  cluster.wait(5min);

  EXPECT_EQ(cluster.resets(), 0);
}

// The joiner mends C's marks while it waits for its ID, and C hangs with that write.
TEST(StuckClaims, AClaimThatFailsDoesNotWaitForAnEarlierWriteOfTheMarks) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Stage cluster({.seed = seed, .hosts = 2, .hostility = {.keeps_writes = true}});
    const HostId id = cluster.id_of(kHolder).value();
    cluster.kill_host(kHolder);
    cluster.corrupt(kC, cluster.layout().marks());
    cluster.kill_host(kRival);
    cluster.world.start(kHolder, {.host_id = id});
    cluster.upon(kHolder, {Moment::kWriteSent, 1}, [&] { cluster.stall({kC}, 10min); });
    cluster.upon(kHolder, {Moment::kArm, 1}, [&] {
      for (const DiskNumber disk : {kA, kB}) cluster.corrupt(disk, cluster.layout().door(id, 2));
    });
    cluster.wait(5min);

    EXPECT_NE(cluster.id_of(kHolder), std::nullopt) << seed;
    EXPECT_EQ(cluster.resets(), 0) << seed;
  }
}

TEST(StuckClaims, AHostWhoseWriteToASecondDiskFailsIsNotReset) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.when(kHolder, Moment::kWriteSent, [&](DiskNumber) {
    cluster.stall({kC}, 10min);
    cluster.cut({kHolder}, {kB}, Cut::kErrors, 1s, Traffic::kWrites);
  });
  cluster.world.start(kHolder);
  cluster.wait(5min);

  EXPECT_EQ(cluster.resets(), 0);
}

// L33. It waits for an ID that is in use, and finds a dead host's last record on one disk only.
TEST(StuckPosts, AHostWithNoIdWritesNoNoticeToAnArrayWhoseWritesHang) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  const HostId id = *cluster.id_of(kWitness);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  const SectorNo record = cluster.layout().record(*cluster.id_of(kHolder));
  const Buffer before = cluster.contents(kB).read(record, 1);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  for (const DiskNumber disk : {kB, kC}) cluster.contents(disk).write(record, *before);
  cluster.stall({kC}, 10min, Traffic::kWrites);
  bool armed = false;
  cluster.when(kRival, Moment::kArm, [&](DiskNumber) { armed = true; });
  cluster.world.start(kRival, {.host_id = id});
  cluster.wait(5min);

  EXPECT_TRUE(armed);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
