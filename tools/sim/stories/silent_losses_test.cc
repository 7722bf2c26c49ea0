// Faults beyond the assumptions: a disk loses writes and breaks no connection, or a host is shown
// snapshots in place of the disks.

#include "protocol/layout/notices.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

void roll_back(Stage& cluster, DiskNumber disk, const Storage& to) {
  cluster.begin_doubt(disk);
  cluster.contents(disk) = to;
}

// The holder has been without C for `cut_for` when it is granted. A then loses the grant.
AcquireResult ask_after_a_rollback(uint64_t seed, Duration cut_for) {
  Stage cluster({.seed = seed});
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.wait(cut_for);
  const Storage old = cluster.contents(kA);
  cluster.wait(2s);
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 1s), granted());
  cluster.wait(10ms);  // Any longer, and the rival may happen to read the record.
  roll_back(cluster, kA, old);
  return cluster.acquire(kRival, "vm");
}

TEST(SilentLosses, ABallotHearsTheThirdDiskAboutAHostThatHasOnlyTwo) {
  for (uint64_t seed = 1; seed <= 24; ++seed)
    EXPECT_THAT(ask_after_a_rollback(seed, 20s), testing::Not(granted())) << seed;
}

TEST(SilentLosses, ABallotDoesNotWaitForAnArrayThatIsPaused) {
  Stage cluster;
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.wait(20s);
  cluster.stall({kB}, 20s);
  cluster.wait(11s);
  const NoRipening no_ripening(cluster.world);
  const Instant asked = cluster.now();
  const Story::Call& call = cluster.ask(kRival, image_on(kA));
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(call.returned - asked, 20ms);
}

// The rival waits for the holder's ID, and sleeps for longer than a fence time. As it wakes, A goes
// back to what the rival last saw. B has every renewal since.
void nap_through_a_rollback(Stage& cluster, Duration without_c_for) {
  cluster.acquire(kHolder, "vm");
  cluster.kill_host(kWitness);
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(1s);
  cluster.hide(kHolder, {kC});
  cluster.wait(without_c_for + 8500ms);
  const Storage old = cluster.contents(kA);
  cluster.freeze(kRival, Part::kWholeHost, 50s);
  cluster.wait(50s - 1ms);
  roll_back(cluster, kA, old);
}

void expect_no_verdict(Stage& cluster) {
  EXPECT_FALSE(cluster.joins(kRival, 1min));
  EXPECT_TRUE(cluster.id_of(kHolder));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(SilentLosses, AVerdictHearsEvenASlowDiskWhenTheOthersDisagree) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Stage cluster({.seed = seed});
    cluster.slow({kB}, {.latency = 300ms}, kForGood);
    nap_through_a_rollback(cluster, 20s);
    expect_no_verdict(cluster);
  }
}

// R271.
TEST(SilentLosses, AVerdictHearsThatDiskThoughItsJudgeIsFrozenWhileItWaits) {
  for (uint32_t nth = 1; nth <= 12; ++nth) {
    Stage cluster({.seed = nth});
    cluster.slow({kB}, {.latency = 300ms}, kForGood);
    nap_through_a_rollback(cluster, 20s);
    cluster.wait(nth * 20ms);
    cluster.freeze(kRival, Part::kDaemon, 15s);
    expect_no_verdict(cluster);
  }
}

TEST(SilentLosses, AVerdictHearsAPromptDiskEvenWhenTheOthersAgree) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Stage cluster({.seed = seed});
    nap_through_a_rollback(cluster, 0s);
    expect_no_verdict(cluster);
  }
}

TEST(SilentLosses, AHostThatReadsItsOwnVerdictStopsItsHolders) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  cluster.wait_for_renewal(kHolder);
  const HostId id = cluster.id_of(kHolder).value();
  const Node& node = cluster.world.boot(kHolder)->daemon().node();
  NoticePage page;
  page[Layout::place_in_notice_page(id)] = {.retired = node.vitals().epoch};
  ExtentBuilder sector(node.vitals().cluster->id, cluster.layout().notice_page(id));
  encode_notices(page, sector);
  const Extent verdict = sector.finish();
  for (const DiskNumber disk : cluster.world.all_disks()) {
    cluster.begin_doubt(disk);
    cluster.contents(disk).write(verdict.first, *verdict.data);
  }

  cluster.wait(3s);
  EXPECT_FALSE(node.live());
  EXPECT_TRUE(node.vitals().found_dead);
  EXPECT_FALSE(cluster.clients(kHolder).process().alive());
  cluster.wait(kDefaultTimers.fence);
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// The stray is shown snapshots of A and B, and the real C.
struct OnSnapshots : testing::TestWithParam<const char*> {
  static constexpr HostNumber kStray = 3;

  OnSnapshots() {
    cluster.wait(2 * timers.fence);
    EXPECT_THAT(cluster.acquire(kHolder, "before"), granted());
  }
  void show_snapshots() {
    for (const DiskNumber disk : {kA, kB})
      cluster.divert({kStray}, disk, cluster.contents(disk), kForGood);
  }
  void expect_unshared() {
    const Vitals vitals = cluster.world.boot(kStray)->daemon().node().vitals();
    for (const DiskNumber disk : {kA, kB})
      EXPECT_EQ(vitals.disks[disk].status.state, DiskState::kUnshared);
  }
  void expect_others_unharmed() {
    cluster.wait(5 * timers.fence);
    for (const HostNumber host : {kHolder, kRival, kWitness}) {
      EXPECT_FALSE(cluster.reset_at(host));
      EXPECT_THAT(cluster.acquire(host, fmt::format("new-{}", host)), granted());
    }
    EXPECT_THAT(cluster.acquire(kRival, "before"), busy());
  }

  const Timers timers = *Timers::profile(GetParam());
  Stage cluster{{.hosts = 4, .timers = timers}};
};

TEST_P(OnSnapshots, AHostThatBootsThereTakesNothingAndHarmsNobody) {
  cluster.kill_host(kStray);
  cluster.wait(2 * timers.fence);
  show_snapshots();
  cluster.wait(2 * timers.renew + 1s);
  EXPECT_THAT(cluster.acquire(kHolder, "after"), granted());
  cluster.world.start(kStray);

  EXPECT_EQ(cluster.acquire(kStray, "after", 3 * timers.fence).outcome, Outcome::kUnavailable);
  expect_unshared();
  expect_others_unharmed();
  for (const DiskNumber disk : cluster.world.all_disks())
    EXPECT_EQ(cluster.state_of(disk, kRival), DiskState::kOk);
}

// Nothing tells a snapshot from its disk until a peer has renewed twice.
TEST_P(OnSnapshots, AHostThatJoinsOnFreshOnesHarmsNobody) {
  cluster.kill_host(kStray);
  cluster.wait(2 * timers.fence);
  show_snapshots();
  cluster.world.start(kStray);
  cluster.wait(2 * timers.renew + 5s);

  expect_unshared();
  EXPECT_EQ(cluster.acquire(kStray, "free", 2 * timers.fence).outcome, Outcome::kUnavailable);
  expect_others_unharmed();
}

TEST_P(OnSnapshots, ARunningHostGrantsNothingButKeepsRenewing) {
  EXPECT_THAT(cluster.acquire(kStray, "kept"), granted());
  cluster.wait(1s);
  show_snapshots();
  cluster.wait(2 * timers.renew + 5s);

  expect_unshared();
  EXPECT_EQ(cluster.acquire(kStray, "free", 2 * timers.fence).outcome, Outcome::kUnavailable);
  expect_others_unharmed();
  EXPECT_EQ(cluster.resets(), 0);
  EXPECT_THAT(cluster.acquire(kRival, "kept"), testing::Not(granted()));
}

// To the host that is a restore of two arrays, which it must report.
TEST_P(OnSnapshots, ARunningHostThatIsMovedToOldOnesStopsTheOthersOnlyForAWhile) {
  const Storage old[] = {cluster.contents(kA), cluster.contents(kB)};
  EXPECT_THAT(cluster.acquire(kStray, "kept"), granted());
  cluster.wait(2 * timers.fence);
  for (const DiskNumber disk : {kA, kB}) cluster.divert({kStray}, disk, old[disk], kForGood);
  cluster.wait(timers.renew);

  EXPECT_THAT(cluster.acquire(kRival, "free", 3 * timers.fence), granted());
  expect_others_unharmed();
  EXPECT_THAT(cluster.acquire(kStray, "other", 1s), testing::Not(granted()));
  EXPECT_EQ(cluster.resets(), 0);
}

// The fleet hears of the stray only through C.
TEST_P(OnSnapshots, ARunningHostKeepsItsLeasesOnlyWhileItsPeersCanTell) {
  EXPECT_THAT(cluster.acquire(kStray, "kept"), granted());
  cluster.wait(1s);
  show_snapshots();
  cluster.wait(3 * timers.fence);

  cluster.hide(kHolder, {kC}, 3 * timers.fence);
  EXPECT_THAT(cluster.acquire(kHolder, "kept", 3 * timers.fence), testing::Not(granted()));
  EXPECT_EQ(cluster.resets(), 0);

  cluster.hide(kStray, {kC});
  EXPECT_THAT(cluster.acquire(kHolder, "kept", 2 * timers.fence), granted());
  EXPECT_TRUE(cluster.reset_at(kStray));
}

TEST_P(OnSnapshots, AHostThatIsSwitchedOffAtAnyTimeHarmsNobody) {
  for (int renewals = 1; renewals <= 6; ++renewals) {
    Stage fresh({.hosts = 4, .timers = timers});
    fresh.wait(2 * timers.fence);
    EXPECT_THAT(fresh.acquire(kStray, "kept"), granted());
    for (const DiskNumber disk : {kA, kB})
      fresh.divert({kStray}, disk, fresh.contents(disk), kForGood);
    fresh.wait(renewals * timers.renew);
    fresh.kill_host(kStray);
    EXPECT_THAT(fresh.acquire(kRival, "kept", 2 * timers.fence), granted()) << renewals;
  }
}

TEST_P(OnSnapshots, AHostWithOneGoesOnWithTheOtherDisks) {
  cluster.divert({kStray}, kA, cluster.contents(kA), kForGood);
  cluster.wait(3 * timers.fence);

  EXPECT_EQ(cluster.state_of(kA, kStray), DiskState::kUnshared);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kOk);
  EXPECT_THAT(cluster.acquire(kStray, "own"), granted());
  cluster.cut({kStray}, {kC}, Cut::kLoseRequests, 10s, Traffic::kWrites);
  EXPECT_THAT(cluster.acquire(kStray, "hidden", 1s), testing::Not(granted()));
  expect_others_unharmed();
}

INSTANTIATE_TEST_SUITE_P(Timers, OnSnapshots, testing::Values("default", "fast"),
                         [](const auto& info) { return std::string(info.param); });

}  // namespace
}  // namespace tenure::sim
