// T800. A machine remembers the timers that restored disks have forgotten.

#include "sim/stories/longer_timers.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

TEST(LongerTimers, AreAwaitedByAMachineThatHasHeardOfThem) { restore_to_shorter_timers(true); }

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
