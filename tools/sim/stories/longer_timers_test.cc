// T800. A machine remembers the timers that restored disks have forgotten.

#include "sim/stories/longer_timers.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

TEST(LongerTimers, AreAwaitedByAMachineThatHasHeardOfThem) { restore_to_shorter_timers(true); }

// R360. The witness has not heard of them, so it votes while the holder still runs.
TEST(LongerTimers, AreAwaitedThoughAPeerThatHasNotHeardOfThemVotes) {
  for (const Duration later : {0s, 20s, 45s}) {
    for (const Duration cut : {Duration(60s), kForGood}) {
      SCOPED_TRACE(fmt::format("{} s later, cut for {} s", to_seconds(later), to_seconds(cut)));
      Stage cluster({.hostility = kHostile});
      ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
      const std::optional<HostId> free_id = cluster.id_of(kWitness);
      cluster.kill_host(kWitness);
      cluster.wait(1min);
      const std::array copies{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
      cluster.clients(kHolder).set_timers(70s, [](auto) {});
      cluster.wait(2min);
      const TimerSetting noted = cluster.world.boot(kRival)->daemon().node().vitals().setting;
      cluster.kill_host(kRival);
      for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
      cluster.hide(kHolder, {kA, kB, kC}, cut);
      cluster.wait(1s);
      cluster.world.start(kWitness, {.host_id = free_id});
      cluster.wait(later);
      cluster.world.start(kRival, {.last_setting = noted});
      EXPECT_THAT(cluster.acquire(kRival, "vm", 5min), granted());
      EXPECT_TRUE(cluster.reset_at(kHolder));
    }
  }
}

// T940.
class LongerTimersInAMaintenance : public testing::Test {
 protected:
  // The witness's machine has noted what the holder has.
  void expect_the_holder_to_be_outlasted() {
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 2min), granted());
    const Vitals noted = cluster.world.boot(kHolder)->daemon().node().vitals();
    for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
    cluster.hide(kHolder, {kA, kB, kC});
    cluster.wait(1s);
    ASSERT_TRUE(Maintainer(cluster.world, kWitness,
                           {.newest_seen = [=](const Cluster&) { return *noted.cluster; },
                            .last_setting = [=](const Cluster&) { return noted.setting; }})
                    .await());
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }
  void SetUp() override {
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    cluster.wait(1min);
  }

  Stage cluster;
  const std::array<Storage, 3> copies{cluster.contents(kA), cluster.contents(kB),
                                      cluster.contents(kC)};
};

TEST_F(LongerTimersInAMaintenance, AreAwaitedIfTheyWereSetWhileHostsRan) {
  cluster.clients(kHolder).set_timers(70s, [](auto) {});
  cluster.wait(2min);
  expect_the_holder_to_be_outlasted();
}

TEST_F(LongerTimersInAMaintenance, AreAwaitedIfAnEarlierOneSetThem) {
  cluster.kill_host(kHolder);
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {.timers = *Timers::profile("patient")}).await());
  cluster.world.start(kHolder);
  expect_the_holder_to_be_outlasted();
}

}  // namespace
}  // namespace tenure::sim
