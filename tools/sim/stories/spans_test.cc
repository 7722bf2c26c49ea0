// Hosts whose spans differ, and change while they run.

#include "sim/stories/retiming.h"

namespace tenure::sim {
namespace {

struct Profile {
  const char* name;
  Duration outage;
  Duration hang;
  Duration failover;
  Duration failover_on_intels_chip;

  friend std::ostream& operator<<(std::ostream& out, const Profile& one) { return out << one.name; }
};

struct EachProfile : testing::TestWithParam<Profile> {
  // It has as long as a claim's span takes to shrink.
  EachProfile() { cluster.wait(30s); }

  void give_a_chip(HostNumber host, DeviceTraits chip) {
    cluster.reboot(host, {.watchdog = chip});
    ASSERT_TRUE(cluster.joins(host));
    cluster.wait(2min);
  }

  RetimedStage cluster{{.hosts = 6, .timers = profile(GetParam().name)}};
};

TEST_P(EachProfile, FailsOverInItsTime) { EXPECT_LE(cluster.failover(), GetParam().failover); }

TEST_P(EachProfile, FailsOverLaterFromACoarseChip) {
  give_a_chip(kHolder, kIntelsChip);
  EXPECT_LE(cluster.failover(), GetParam().failover_on_intels_chip);
}

TEST_P(EachProfile, FailsOverNoLaterForAnotherHostsChip) {
  give_a_chip(kRival, kIntelsChip);
  EXPECT_LE(cluster.failover(), GetParam().failover);
}

TEST_P(EachProfile, RidesOutTheSameOnEveryChipUnderChurn) {
  give_a_chip(kRival, kIntelsChip);
  give_a_chip(kWitness, {.step = 2s});
  const Hosts all = cluster.world.all_hosts();
  const Duration outage = GetParam().outage;
  std::vector<Step> faults{[&] { cluster.stall({kA, kB, kC}, outage); },
                           [&] {
                             for (const HostNumber host : all)
                               cluster.freeze(host, Part::kWholeHost, GetParam().hang);
                           }};
  for (const Cut cut : {Cut::kErrors, Cut::kLoseRequests, Cut::kLoseReplies})
    faults.emplace_back([&, cut] { cluster.cut(all, {kA, kB, kC}, cut, outage); });

  int asked = 0;
  for (const Step& fault : faults) {
    cluster.world.context().timeline.after(2s, fault);
    for (const Instant end = cluster.now() + outage + 20s; cluster.now() < end; ++asked) {
      ASSERT_EQ(cluster.resets(), 0) << "fault " << &fault - faults.data();
      cluster.ask(asked % all.size(),
                  {.lease = fmt::format("vm-{}", asked), .wait = 5s, .hold = 1s});
      cluster.wait(70ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Spans, EachProfile,
                         testing::Values(Profile{"quick", 1500ms, 1400ms, 10s, 22s},
                                         Profile{"fast", 16s, 6s, 24500ms, 36500ms},
                                         Profile{"default", 30s, 10s, 38500ms, 50500ms},
                                         Profile{"patient", 70s, 20s, 79s, 91s}),
                         testing::PrintToStringParamName());

TEST(Spans, AllowForATransportThatMustLogInAgain) {
  RetimedStage cluster;
  cluster.reboot(kHolder, {.watchdog = kIntelsChip});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.world.boot(kHolder)->daemon().connection(kA).set_reconnection_lag(8s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.view(kHolder).ride_out, 30s);

  cluster.hide(kHolder, {kA, kB, kC}, 38s);
  cluster.wait(1min);
  ASSERT_EQ(cluster.resets(), 0);
  EXPECT_LE(cluster.failover(), 1min);
}

TEST(Spans, GrowOnArraysThatStaySlowAndShrinkOnceTheyAreWell) {
  RetimedStage cluster({.hosts = 20});
  cluster.slow({kA, kB, kC}, {.latency = 500ms}, 7min);
  cluster.wait(5min);
  cluster.stall({kA, kB, kC}, 30s);
  cluster.wait(4min);
  ASSERT_EQ(cluster.resets(), 0);
  EXPECT_EQ(cluster.fence_of(kHolder), kDefaultTimers.fence);
}

// The simulator fails any takeover that comes before the holder's deadline.
void expect_a_safe_takeover(RetimedStage& cluster) {
  ASSERT_THAT(cluster.acquire(kRival, "vm", 10min), granted());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

TEST(Spans, ShrinkNoFasterThanTheWatchdogsDeadlineComes) {
  RetimedStage cluster({.hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  cluster.start_to_set("quick");
  cluster.wait(8s);
  cluster.hide(kHolder, {kA, kB, kC});
  expect_a_safe_takeover(cluster);
}

TEST(Spans, OfAPulseThatIsIgnoredDoNotShortenTheOneBefore) {
  Hostility with_wwids = kHostile;
  with_wwids.names_luns = true;
  RetimedStage cluster({.hostility = with_wwids});
  cluster.acquire(kHolder, "vm");
  cluster.wait(1min);
  cluster.start_to_set("quick");
  cluster.wait(8s);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(100ms);
  cluster.hide(kHolder, {kB, kC});
  expect_a_safe_takeover(cluster);
  EXPECT_TRUE(cluster.world.context().reached.contains("roster: ignored a renewal on a minority"));
}

TEST(Spans, ThatGrowAreNotHiddenByABadSlot) {
  for (const size_t slot : {0, 1}) {
    RetimedStage cluster({.timers = profile("quick"), .hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    cluster.wait(1min);
    cluster.start_to_set("fast");
    ASSERT_TRUE(cluster.world.run_until([&] { return cluster.fence_of(kHolder) > 10s; }, 10s));
    cluster.wait(10ms);
    cluster.hide(kHolder, {kA, kB, kC});
    for (const DiskNumber disk : {kA, kB, kC})
      cluster.corrupt(disk, cluster.layout().pulse(*cluster.id_of(kHolder), slot));
    expect_a_safe_takeover(cluster);
  }
}

}  // namespace
}  // namespace tenure::sim
