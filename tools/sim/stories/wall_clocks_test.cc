// The wall clock as a floor under generations, and what a wrong one may cost.

#include "protocol/layout/wall_floor.h"
#include "sim/stories/forgotten_generations.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using std::chrono::years;

void stop_all(Stage& cluster) {
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
}

TEST(WallClocks, KeepGenerationsRisingThoughTwoDisksFail) {
  for (const Duration behind : {0s, 40s, -3600s}) {
    Stage cluster;
    expect_generations_to_rise(cluster, behind);
  }
}

// That takes generations far past what the date alone would give.
TEST(WallClocks, DoSoAfterAMaintenanceToo) {
  Stage cluster;
  stop_all(cluster);
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
  ASSERT_TRUE(cluster.start_all());
  expect_generations_to_rise(cluster, 0s);
}

// A shows pulses that B lacks, so the joiner must wait for C. No disk has the grant, or a verdict.
TEST(WallClocks, DoSoAfterARestoreToDifferentMoments) {
  Stage cluster;
  cluster.wait(1min);
  const Storage old_b = cluster.contents(kB);
  cluster.wait(1min);
  const Storage old_a = cluster.contents(kA);
  cluster.kill_disk(kC);
  cluster.wait(10min);
  const AcquireResult first = cluster.acquire(kHolder, image_on(kA));
  ASSERT_THAT(first, granted());
  const HostId id = cluster.unused_id();
  stop_all(cluster);
  cluster.wait(1min);
  cluster.swap_disk(kA, old_a);
  cluster.swap_disk(kB, old_b);

  cluster.world.start(kRival, {.host_id = id});
  ASSERT_FALSE(cluster.joins(kRival, 15s));
  cluster.start_disk(kC);
  EXPECT_GT(cluster.acquire(kRival, image_on(kA), 3min).generation, first.generation);
}

TEST(WallClocks, MoveNothingWhileAnotherHostRuns) {
  Stage cluster;
  const Generation before = cluster.acquire(kHolder, "vm").generation;
  cluster.world.context().wall_errors[kRival] = years(5);
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  const Generation after = cluster.acquire(kRival, "db", 1min).generation;
  EXPECT_THAT(after - before, testing::Lt(Duration(10min).count()));
}

// Only about half of the seeds leave the joiner with no fresh pulse of a peer.
TEST(WallClocks, MoveNothingAfterALongWaitForAnId) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    const Generation before = cluster.acquire(kHolder, "vm").generation;
    cluster.world.context().wall_errors[kRival] = years(5);
    cluster.kill_disk(kC);
    cluster.reboot(kRival, {.host_id = cluster.id_of(kRival)});
    ASSERT_TRUE(cluster.joins(kRival));
    EXPECT_THAT(cluster.acquire(kRival, "vm").reason, testing::Not(HasSubstr("silent")));
    const Generation after = cluster.acquire(kRival, image_on(kB), 1min).generation;
    EXPECT_THAT(after - before, testing::Lt(Duration(10min).count()));
  }
}

// The holder's leap is on A and B alone. B forgets it, and maintenance leaves A out.
// Only A remembers the holder. The floors' line gains one leap on the hosts' clocks in 17 days.
TEST(WallClocks, AreOutdoneByALaterMaintenanceHoweverFarAhead) {
  Stage cluster;
  stop_all(cluster);
  const Storage old_b = cluster.contents(kB);
  cluster.kill_disk(kC);
  cluster.world.context().wall_errors[kHolder] = years(100);
  cluster.world.start(kHolder);
  const Generation hidden = cluster.acquire(kHolder, image_on(kB), 10min).generation;
  ASSERT_GT(hidden, 0);
  cluster.wait(20s);  // For the verdicts on the others.
  cluster.kill_host(kHolder);
  cluster.start_disk(kC);
  cluster.swap_disk(kB, old_b);
  cluster.wait(1min);
  cluster.world.context().wall_errors[kWitness] = std::chrono::days(18);
  Maintainer run(cluster.world, kWitness, {.without = DiskSet().set(kA)});
  ASSERT_TRUE(run.await());
  EXPECT_GT((*run.result())->cluster.floor, hidden);
}

TEST(WallClocks, GiveNoFloorThatAnEntryCannotHold) {
  const Cluster cluster{.floor = first_floor(WallTime::max()), .dated = WallTime::min()};
  EXPECT_LT(wall_floor(cluster, WallTime::max()), Generation{1} << 55);
  EXPECT_EQ(wall_floor({.floor = 7, .dated = WallTime::max()}, WallTime::min()), 7);
}

}  // namespace
}  // namespace tenure::sim
