// `tenure disk remove` and `tenure disk add`, and what hosts do about votes with no operator.

#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::Not;

constexpr HostNumber kLeader = 3;

MATCHER(succeeded, "") {
  if (!arg) *result_listener << "with the reason: " << arg.error();
  return arg.has_value();
}
MATCHER_P(failed_with, words, "") {
  *result_listener << (arg ? "it succeeded" : "with the reason: " + arg.error());
  return !arg && arg.error().find(words) != std::string::npos;
}

class Votes : public LostStage {
 public:
  explicit Votes(sim::Setup setup = {.hosts = 4}) : LostStage(setup) {}

  tenure::Step step_of(HostNumber host) { return world.boot(host)->step(); }
  bool all_have(DiskNumber disk, Vote vote) {
    const Hosts members = world.members();
    return !members.empty() && std::ranges::all_of(members, [&](HostNumber host) {
      return step_of(host).vote(disk) == vote;
    });
  }
  bool comes_to(DiskNumber disk, Vote vote, Duration limit) {
    return world.run_until([&] { return all_have(disk, vote); }, limit);
  }
  void lose_a() {
    kill_disk(kA);
    wait(5s);
  }

  // Returns as the leader adopts the step that gives A that vote. The outcome comes later.
  void remove_a_until(Vote vote, bool keep_out = false) {
    clients(kLeader).remove_disk(kA, keep_out, [this](Result<> done) { outcome = done; });
    ASSERT_TRUE(world.run_until([&] { return step_of(kLeader).vote(kA) == vote; }, 1min, 100us));
  }
  Result<> await_outcome() {
    world.run_until([this] { return outcome.has_value(); }, 10min);
    return outcome.value_or(failure("the command did not return"));
  }
  std::string name_of(HostNumber host) { return world.boot(host)->options().name; }

  std::optional<Result<>> outcome;
};

TEST(Votes, ADeadArrayIsVotedOutAndComesBackByItself) {
  for (const uint32_t disks : {3, 5}) {
    Votes cluster({.hosts = 4, .disks = disks});
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(1min);  // A round waits for the verdict on any claim that was lost at the start.
    cluster.kill_disk(kA);
    const Instant began = cluster.now();
    ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
    EXPECT_LT(cluster.now() - began, 15s);
    EXPECT_TRUE(cluster.all_have(kA, Vote::kOut));

    cluster.start_disk(kA);
    EXPECT_TRUE(cluster.comes_to(kA, Vote::kVoting, 15s));
    cluster.kill_disk(kB);
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
    EXPECT_EQ(cluster.resets(), 0U);
  }
}

TEST(Votes, AFailoverTakesNoLongerForARestartOfASecondArray) {
  for (const Duration restart : {1s, 20s, 33s}) {
    Votes cluster;
    const std::string lease = image_on(kC);
    cluster.run_guest(kHolder, lease, "x");
    cluster.lose_a();
    ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    const Story::Call& rescue = cluster.ask(kRival, lease, 5min);
    cluster.wait(restart);
    cluster.crash_disk(kB, 1ms, 500ms);
    EXPECT_THAT(cluster.await(rescue), granted());
    EXPECT_LE(rescue.returned - died, kFailover) << to_seconds(restart);
  }
}

TEST(Votes, ADiskThatWorksStaysOutUntilItIsAdded) {
  Votes cluster;
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  cluster.kill_host(kLeader);
  cluster.crash_disk(kA, 1ms, 1min);
  cluster.wait(5min);
  EXPECT_TRUE(cluster.all_have(kA, Vote::kOut));
  EXPECT_TRUE(cluster.view(kRival).disks[kA].is_kept_out);
  EXPECT_THAT(cluster.add_disk(kRival, kA), succeeded());
  EXPECT_TRUE(cluster.all_have(kA, Vote::kVoting));
}

TEST(Votes, ADiskThatWorksIsKeptOutThoughNoPulseHasNamedItYet) {
  Stage cluster({.hosts = 1});
  ASSERT_THAT(cluster.remove_disk(kHolder, kA), succeeded());
  EXPECT_TRUE(cluster.view(kHolder).disks[kA].is_kept_out);
}

TEST(Votes, ADiskThatReturnsDuringItsRemovalIsNotKeptOut) {
  Votes cluster;
  cluster.lose_a();
  cluster.remove_a_until(Vote::kStandby);
  cluster.start_disk(kA);
  cluster.freeze(kHolder, Part::kDaemon, 5s);
  ASSERT_THAT(cluster.await_outcome(), succeeded());
  EXPECT_TRUE(cluster.comes_to(kA, Vote::kVoting, 1min));
}

TEST(Votes, ADeadDiskIsKeptOutOnRequest) {
  Votes cluster;
  cluster.lose_a();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA, true), succeeded());
  EXPECT_THAT(cluster.add_disk(kRival, kA), failed_with("disk 0 is not ok here"));
  cluster.start_disk(kA);
  EXPECT_FALSE(cluster.comes_to(kA, Vote::kVoting, 5min));
}

TEST(Votes, ADiskReturnsOnlyOnceEveryHostHasIt) {
  Votes cluster;
  cluster.lose_a();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  cluster.hide(kWitness, {kA}, 2min);
  cluster.start_disk(kA);
  EXPECT_FALSE(cluster.comes_to(kA, Vote::kStandby, 2min));
  EXPECT_TRUE(cluster.comes_to(kA, Vote::kVoting, 1min));
}

TEST(Votes, ARestoredDiskCatchesUpBeforeItVotes) {
  Votes cluster;
  const Storage backup = cluster.contents(kA);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5s);
  cluster.lose_a();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  cluster.contents(kA) = backup;
  cluster.start_disk(kA);
  ASSERT_TRUE(cluster.comes_to(kA, Vote::kVoting, 2min));
  EXPECT_NE(cluster.state_of(kA, kRival), DiskState::kStale);
}

TEST(Votes, ADiskThatIsOutCanBeDeclaredGoneAndRepaired) {
  Votes cluster;
  cluster.lose_a();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  ASSERT_THAT(cluster.declare_gone(kRival, kA), succeeded());
  cluster.contents(kA) = cluster.world.blank_disk();
  cluster.start_disk(kA);
  cluster.wait(10s);
  ASSERT_THAT(cluster.repair(kRival, kA, true), succeeded());
  EXPECT_TRUE(cluster.comes_to(kA, Vote::kVoting, 2min));
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Votes, NoOtherDiskIsTakenAwayMeanwhile) {
  Votes cluster;
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  EXPECT_THAT(cluster.remove_disk(kRival, kB), failed_with("`tenure disk add 0`"));
  EXPECT_THAT(cluster.repair(kRival, kB), failed_with("`tenure disk add 0`"));
  EXPECT_THAT(cluster.declare_gone(kRival, kB), failed_with("`tenure disk add 0`"));
  EXPECT_THAT(cluster.command([&](auto done) { cluster.clients(kRival).set_timers(2s, done); }),
              failed_with("three or more disks"));
  EXPECT_THAT(cluster.remove_disk(kRival, 3), failed_with("there is no disk 3"));
  Votes alone({.disks = 1});
  EXPECT_THAT(alone.remove_disk(kRival, kA), failed_with("the only disk"));
}

TEST(Votes, AMaintenanceBringsTheDiskBackIfAnotherIsLostMeanwhile) {
  Votes cluster;
  cluster.lose_a();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  const Generation last = cluster.run_guest(kHolder, image_on(kC), "x");
  cluster.kill_disk(kB);
  cluster.wait(1min);
  cluster.start_disk(kA);
  ASSERT_TRUE(cluster.world.hosts_up().empty());

  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {.keep_lost = true, .without = 1 << kB}).await());
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_have(kA, Vote::kVoting));
  EXPECT_THAT(cluster.names(kRival), ElementsAre(image_on(kC)));
  EXPECT_GT(cluster.acquire(kRival, image_on(kC), 1min).generation, last);
}

TEST(Votes, TheTimersCanGrowWithoutADiskThatIsOut) {
  Votes cluster({.hosts = 4, .timers = *Timers::profile("fast"), .longer_fence = 60s});
  cluster.lose_a();
  const auto lengthen = [&](auto done) { cluster.clients(kRival).set_timers(30s, done); };
  EXPECT_THAT(cluster.command(lengthen), failed_with("need every disk"));
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  EXPECT_THAT(cluster.command(lengthen), succeeded());
}

TEST(Votes, AHostThatNeedsTheDiskIsNamed) {
  Votes cluster;
  cluster.lose_sight(kHolder, kC);
  EXPECT_THAT(cluster.remove_disk(kLeader, kA),
              failed_with("without a majority of working disks: \"" + cluster.name_of(kHolder)));
  EXPECT_FALSE(cluster.step_of(kRival).is_taken());
}

TEST(Votes, AStepIsTakenBackForAHostThatHasJustComeToNeedTheDisk) {
  Votes cluster;
  cluster.remove_a_until(Vote::kStandby);
  cluster.freeze(kHolder, Part::kDaemon, 500ms);
  cluster.cut({kHolder}, {kC}, Cut::kErrors, kForGood);
  cluster.blip({kHolder}, {kC});
  EXPECT_THAT(cluster.await_outcome(), failed_with(cluster.name_of(kHolder)));
  EXPECT_TRUE(cluster.all_have(kA, Vote::kVoting));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Votes, AFrozenHostHoldsUpTheRoundButNoGrant) {
  Votes cluster;
  cluster.lose_a();
  cluster.remove_a_until(Vote::kStandby);
  const std::string frozen = cluster.name_of(kHolder);
  cluster.freeze(kHolder, Part::kDaemon, kForGood);
  cluster.wait(20s);
  EXPECT_THAT(cluster.view(kLeader).disks[kA].progress, HasSubstr(frozen));
  EXPECT_EQ(cluster.step_of(kRival).vote(kA), Vote::kStandby);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB)), granted());
  EXPECT_THAT(cluster.await_outcome(), succeeded());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

TEST(Votes, OthersFinishTheWorkOfALeaderThatEnds) {
  const std::vector<std::function<void(Votes&)>> ends{
      [](Votes& cluster) { cluster.kill_host(kLeader); },
      [](Votes& cluster) { cluster.kill_daemon(kLeader, 100ms); },
      [](Votes& cluster) { cluster.world.boot(kLeader)->stop(); },
      [](Votes& cluster) {
        for (const HostNumber host : cluster.world.all_hosts()) cluster.reboot(host);
      }};
  for (size_t end = 0; end < ends.size(); ++end) {
    for (const bool is_dead : {false, true}) {
      Votes cluster;
      if (is_dead) cluster.lose_a();
      cluster.remove_a_until(Vote::kStandby);
      cluster.wait(100ms);
      ends[end](cluster);
      EXPECT_TRUE(cluster.comes_to(kA, Vote::kOut, 3min)) << end << ' ' << is_dead;
      EXPECT_EQ(cluster.step_of(kRival).kept_out.any(), !is_dead);
      EXPECT_EQ(cluster.resets(), 0U);
    }
  }
}

// The witness still has A on standby as the next term begins, which is two notches from B on
// standby.
TEST(Votes, ATermFirstEndsTheRoundOfTheLast) {
  Votes cluster;
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  cluster.clients(kLeader).add_disk(kA, [](auto) {});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.step_of(kLeader).not_voting().none(); },
                                      1min, 100us));
  cluster.freeze(kWitness, Part::kDaemon, 12s);
  cluster.wait(100ms);
  cluster.world.boot(kLeader)->stop();
  EXPECT_THAT(cluster.remove_disk(kRival, kB), succeeded());
}

// C takes none of the holder's will, and breaks no connection, so nothing else has it swept.
TEST(Votes, ADeadHostsWillOutlastsALossOnTheOnlyOtherDiskThatHadIt) {
  Votes cluster;
  cluster.wait(2min);
  const Storage backup = cluster.contents(kB);
  cluster.fail_sectors({kHolder}, {kC}, cluster.full_layout(kHolder).wills(), 1min);
  cluster.run_guest(kHolder, image_on(kB), "x");
  cluster.bury(kHolder);
  cluster.lose_a();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  cluster.swap_disk(kB, backup);
  cluster.wait(2min);
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_THAT(cluster.names(kRival), ElementsAre(image_on(kB)));
  EXPECT_EQ(cluster.body(kRival, image_on(kB)), "x");
}

// S601.
TEST(Votes, ASlowDiskDoesNotHoldUpItsOwnRemoval) {
  Votes cluster;
  cluster.reboot(kLeader, {.follows_cordons = true});
  cluster.wait(1min);
  cluster.run_guest(kHolder, image_on(kB), "x");
  cluster.bury(kHolder);
  cluster.slow({kA}, {.latency = 2500ms}, kForGood);
  cluster.wait(20s);
  const Instant began = cluster.now();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  EXPECT_LT(cluster.now() - began, 15s);
}

// S440.
TEST(Votes, TheCordonsAreCarriedAtOnce) {
  Votes cluster;
  cluster.reboot(kLeader, {.follows_cordons = true});
  cluster.wait(2min);
  const auto on = [&](DiskNumber disk) {
    return *cluster.contents(disk).read(Layout::kCordons.first, Layout::kCordons.count);
  };
  const Bytes before = on(kC);
  Daemon& daemon = cluster.world.boot(kLeader)->daemon();
  daemon.process().run([&] {
    daemon.node().set_cordon(cluster.name_of(kRival), true, [] { return true; }, [](auto) {});
  });
  cluster.wait(10s);
  cluster.lose_a();
  cluster.contents(kC).write(Layout::kCordons.first, before);
  ASSERT_FALSE(on(kC) == on(kB));
  const Instant began = cluster.now();
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  EXPECT_LT(cluster.now() - began, 15s);
  EXPECT_TRUE(on(kC) == on(kB));
}

// Only A shows that the holder ever had the lease, and may still have its last write.
TEST(Votes, ABlindLeaderLeavesTheDiskOwingADrainForEveryLease) {
  Votes cluster({.hosts = 4, .hostility = kHostile});
  cluster.wait(1min);
  cluster.lose_sight(kHolder, kC);
  Storage backup = cluster.contents(kB);
  const HostId id = *cluster.id_of(kHolder);
  std::vector sectors{cluster.layout().record(id)};
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
    sectors.push_back(cluster.layout().pulse(id, slot));
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  cluster.stall({kA}, 12min);
  cluster.wait(100ms);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  for (const SectorNo sector : sectors) cluster.contents(kB).write(sector, *backup.read(sector, 1));
  for (const HostNumber host : {kRival, kLeader}) cluster.world.start(host);
  ASSERT_TRUE(cluster.joins(kRival) && cluster.joins(kLeader));
  ASSERT_THAT(cluster.remove_disk(kLeader, kA), succeeded());
  EXPECT_TRUE(cluster.step_of(kRival).blind);
  cluster.crash_disk(kB, 1ms, 10ms);
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 10s), granted());
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 1min), Not(granted()));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 15min), granted());
}

TEST(Votes, AnArrayThatNoHostUsesIsVotedOutWithNoOperatorIfThatIsSet) {
  Votes cluster({.hosts = 4, .vote_out_after = 5min});
  for (const HostNumber host : {kHolder, kRival, kLeader}) cluster.hide(host, {kA});
  EXPECT_FALSE(cluster.comes_to(kA, Vote::kStandby, 10min));
  cluster.hide(kWitness, {kA});
  EXPECT_TRUE(cluster.comes_to(kA, Vote::kOut, 1min));

  Votes other({.hosts = 4, .vote_out_after = 5min});
  other.kill_disk(kA);
  EXPECT_FALSE(other.comes_to(kA, Vote::kStandby, 5min));
  EXPECT_TRUE(other.comes_to(kA, Vote::kOut, 20s));
}

// Why that is not set by default.
TEST(Votes, ADiskThatIsOutSavesNoHostIfAnotherFailsAsItReturns) {
  for (const bool is_set : {false, true}) {
    Votes cluster({.hosts = 4, .vote_out_after = is_set ? std::optional(5min) : std::nullopt});
    cluster.crash_disk(kA, 1ms, 10min);
    cluster.wait(10min + 1s);
    cluster.kill_disk(kB);
    cluster.wait(2min);
    EXPECT_EQ(cluster.resets(), is_set ? 4U : 0U);
  }
}

}  // namespace
}  // namespace tenure::sim
