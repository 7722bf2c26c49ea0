// A change in the number of disks, and then a restore, a repair, a maintenance or a lost array.

#include "protocol/io/identify.h"
#include "protocol/layout/notices.h"
#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using enum ResizeStage::Stage;

constexpr HostNumber kLeader = ResizeStage::kLeader;

void renew(ResizeStage& cluster, DiskNumber disk) {
  cluster.swap_disk(disk, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kLeader, disk, true));
  cluster.wait(2min);
}

// K711.
TEST(AfterAChange, ARestoredFirstDiskLetsInNoHostWithTheOldList) {
  for (const bool repairs : {false, true}) {
    SCOPED_TRACE(repairs ? "a repair" : "a maintenance");
    ResizeStage cluster(one_of_three());
    const Storage old = cluster.contents(kA);
    ASSERT_EQ(cluster.change(), "");
    if (repairs) {
      renew(cluster, kA);
    } else {
      power_off(cluster);
      ASSERT_EQ(maintain(cluster), "");
      ASSERT_TRUE(cluster.start_all());
    }
    cluster.kill_host(kWitness);
    cluster.swap_disk(kA, old);
    cluster.wait(10s);
    cluster.hide(kWitness, {kB, kC});
    cluster.world.start(kWitness);
    EXPECT_FALSE(cluster.joins(kWitness, 4min));
    EXPECT_THAT(maintain(cluster, {}, 1), HasSubstr("now has the disks 0 to 2"));
  }
}

TEST(AfterAChange, AFirstDiskThatWasRestoredWhileNoHostRanKeepsOutTheNewList) {
  ResizeStage cluster(one_of_three());
  const Storage old = cluster.contents(kA);
  ASSERT_EQ(cluster.change(), "");
  power_off(cluster);
  ASSERT_EQ(maintain(cluster), "");
  cluster.swap_disk(kA, old);
  cluster.wait(1s);
  Runtime& tool = cluster.world.start_tool(kLeader);
  tenure::Disks disks(tool.scheduler(), tool.disks());
  std::optional<Result<>> known;
  const auto look = [&]() -> Task<> {
    EXPECT_TRUE(co_await identify(disks)) << "a reload, which would close the disk, is refused";
    known = check_no_smaller_cluster(disks);
  };
  Tasks looking;
  tool.process().run([&] { looking.spawn(look()); });
  ASSERT_TRUE(cluster.world.run_until([&] { return known.has_value(); }, 1min));
  tool.kill();
  ASSERT_FALSE(*known);
  EXPECT_THAT(known->error(), HasSubstr("is from before disks were added"));
}

// K751. Every host has lost power before it looked at the headers again.
TEST(AfterAChange, ADiskThatWasVotedBackInCountsForAHostThatBoots) {
  ResizeStage cluster(five_that_keep(kAToC));
  ASSERT_EQ(cluster.change(), "");
  ASSERT_TRUE(cluster.remove_disk(kLeader, kB, true));
  renew(cluster, kB);
  ASSERT_TRUE(cluster.label_of(kB).step.out[kB]);
  const auto headers_of = [&](DiskNumber disk) {
    return *cluster.contents(disk).read(Layout::kHeaders.first, Layout::kHeaders.count);
  };
  const std::map<DiskNumber, Bytes> headers{{kB, headers_of(kB)}, {kC, headers_of(kC)}};
  ASSERT_TRUE(cluster.add_disk(kLeader, kB));
  power_off(cluster);
  cluster.wait(5s);
  for (const auto& [disk, old] : headers) cluster.contents(disk).write(Layout::kHeaders.first, old);
  cluster.kill_disk(kA);
  EXPECT_TRUE(cluster.start_all(3min));
  cluster.wait(5s);
  EXPECT_TRUE(cluster.label_of(kB).step.out.none());
}

// A207. Hosts of release 0.5.0 would go by it, and never take it out again.
TEST(AfterAChange, NoVoteIsPutInAHeader) {
  ResizeStage cluster;
  ASSERT_EQ(cluster.change(), "");
  ASSERT_TRUE(cluster.remove_disk(kLeader, kB, true));
  cluster.kill_daemon(kRival, 100ms);
  cluster.wait(10s);
  for (const DiskNumber disk : cluster.world.all_disks())
    EXPECT_TRUE(cluster.label_of(disk).step.not_voting().none()) << disk;
}

// A211.
TEST(KeptOutDisk, ShowsAsOkOnceItAnswersAgain) {
  ResizeStage cluster(sim::Setup{.hosts = 4});
  ASSERT_TRUE(cluster.remove_disk(kLeader, kC, true));
  cluster.crash_disk(kC, 1ms, 3s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.state_of(kC, kRival), DiskState::kOk);
}

void expect_five_disks_with_the_guest(ResizeStage& cluster) {
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to(kLarge));
  cluster.wait(1min);
  for (const DiskNumber disk : cluster.world.all_disks())
    EXPECT_EQ(cluster.state_of(disk, kRival), DiskState::kOk) << disk;
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

// K754.
TEST(AfterAChange, ThatWasRefusedNothingHasBeenWritten) {
  ResizeStage cluster;
  cluster.contents(kE).write(0, Bytes(8 * kSectorBytes, 'x'));
  EXPECT_THAT(cluster.change(), HasSubstr("holds other data"));
  cluster.wait(5s);
  const Marks marks =
      decode_marks(sector_at(*cluster.contents(kA).read(cluster.layout().marks(), 1), 0));
  EXPECT_EQ(marks.copies, Marks().copies);
  EXPECT_FALSE(marks.step.is_taken());
}

TEST(AfterAChange, ThatWasCutShortAMaintenanceCanAddTheDisks) {
  ResizeStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.begin_change();
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.contents(kD).blank(); }, 1min, 1ms));
  cluster.wait(100ms);
  power_off(cluster);
  cluster.wait(5s);
  cluster.contents(kD) = cluster.world.blank_disk();
  ASSERT_EQ(maintain_with(cluster, {.keep_lost = true, .add_disks = true}), "");
  for (const DiskNumber disk : cluster.world.all_disks()) {
    EXPECT_EQ(cluster.label_of(disk).seats(), kAToE);
    EXPECT_EQ(cluster.label_of(disk).state, Label::State::kOpen);
  }
}

// K758.
TEST(AfterAChange, AMaintenanceCanAddDisksInAnyFreePlaces) {
  for (const DiskSet kept : {kAToC, DiskSet(0b11100), DiskSet(0b10101)}) {
    for (const bool are_blank : {true, false}) {
      SCOPED_TRACE(fmt::format("{}, blank: {}", kept.to_string(), are_blank));
      ResizeStage cluster(five_that_keep(kept));
      cluster.run_guest(kHolder, "vm", "x");
      ASSERT_EQ(cluster.change(), "");
      power_off(cluster);
      cluster.wait(5s);
      for (const DiskNumber disk : places_in(are_blank ? cluster.moving() : 0))
        cluster.contents(disk) = cluster.world.blank_disk();
      ASSERT_EQ(maintain_with(cluster, {.keep_lost = true, .add_disks = true}), "");
      expect_five_disks_with_the_guest(cluster);
    }
  }
}

TEST(AfterAChange, AMaintenanceThatAddsDisksCanBeKilledAfterAnyLabel) {
  for (uint32_t labels = 1;; ++labels) {
    SCOPED_TRACE(labels);
    ResizeStage cluster(five_that_keep(0b11010));
    cluster.run_guest(kHolder, "vm", "x");
    ASSERT_EQ(cluster.change(), "");
    power_off(cluster);
    cluster.wait(5s);
    for (const DiskNumber disk : places_in(cluster.moving()))
      cluster.contents(disk) = cluster.world.blank_disk();
    const auto all_labels = [&] {
      std::vector<Label> all;
      for (const DiskNumber disk : cluster.world.all_disks()) all.push_back(cluster.label_of(disk));
      return all;
    };
    Maintainer run(cluster.world, kLeader, {.keep_lost = true, .add_disks = true});
    for (uint32_t seen = 0; seen < labels && !run.result(); ++seen) {
      const std::vector<Label> before = all_labels();
      cluster.world.run_until([&] { return run.result() || all_labels() != before; }, 10min, 1ms);
    }
    if (run.result()) break;
    run.kill();
    cluster.wait(1s);
    ASSERT_EQ(maintain_with(cluster, {.keep_lost = true, .add_disks = true}), "");
    expect_five_disks_with_the_guest(cluster);
  }
}

// K804. The marks keep out release 0.4.1 once they have a step.
TEST(AfterAChange, HasBegunNoOlderHostCanJoin) {
  ResizeStage cluster;
  cluster.begin_change();
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.contents(kD).blank(); }, 1min, 1ms));
  for (const HostNumber host : cluster.world.members())
    EXPECT_TRUE(cluster.step_of(host).is_taken());
}

// A203.
TEST(AfterAChange, HasEndedANewDiskTakesLeasesAndNotBefore) {
  ResizeStage cluster;
  const Ask on_d{.lease = "vm", .more_disks = 1 << kD};
  cluster.change_until(kWaiting);
  EXPECT_THAT(cluster.await(cluster.ask(kLeader, on_d)).reason, HasSubstr("still being added"));
  ASSERT_EQ(cluster.await_outcome(), "");
  EXPECT_THAT(cluster.await(cluster.ask(kLeader, on_d)), granted());
}

bool change_ends(ResizeStage& cluster, Duration limit) {
  const auto is_over = [&](HostNumber host) { return cluster.step_of(host).moving.none(); };
  return cluster.world.run_until(
      [&] { return std::ranges::all_of(cluster.world.members(), is_over); }, limit);
}

// K752.
TEST(JointStep, EndsThoughItsLeaderAndAnyOneDiskAreLost) {
  for (const sim::Setup& setup : {three_of_five(), five_that_keep(0b11100), one_of_three()}) {
    // On the way from one disk, every host needs the first two.
    for (DiskNumber dead = setup.disks == 3 ? kC : kA; dead < setup.disks; ++dead) {
      SCOPED_TRACE(fmt::format("disk {}, around {}", dead, setup.kept.to_string()));
      ResizeStage cluster(setup);
      ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
      cluster.change_until(kJoint);
      cluster.wait(100ms);
      cluster.kill_disk(dead);
      cluster.kill_host(kLeader);
      cluster.wait(10s);
      ASSERT_TRUE(change_ends(cluster, 75s));
      EXPECT_TRUE(cluster.all_come_to(setup.kept[dead] ? kSmall : kLarge));
      cluster.world.start(kLeader);
      EXPECT_TRUE(cluster.joins(kLeader));
      EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
      EXPECT_EQ(cluster.resets(), 0U);
    }
  }
}

TEST(JointStep, EndsAfterAPowerLossThatANewDiskDoesNotSurvive) {
  ResizeStage cluster;
  cluster.change_until(kJoint);
  cluster.wait(100ms);
  power_off(cluster);
  cluster.kill_disk(kD);
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to(kLarge, 3min));
}

TEST(JointStep, ThatNeedsADeadDiskLeavesTheLeaseToTheOperator) {
  ResizeStage cluster;
  cluster.change_until(kJoint);
  cluster.wait(100ms);
  cluster.kill_disk(kA);
  cluster.kill_disk(kE);
  cluster.kill_host(kLeader);
  cluster.wait(3min);
  const tenure::Step step = cluster.step_of(kRival);
  ASSERT_TRUE(step.is_joint());
  cluster.wait(3min);
  EXPECT_EQ(cluster.step_of(kRival), step);
  EXPECT_THAT(cluster.remove_disk(kRival, kA).error(), HasSubstr("`tenure disk gone`"));
  ASSERT_TRUE(cluster.declare_gone(kRival, kA));
  EXPECT_TRUE(cluster.all_come_to(kLarge, 2min));
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(JointStep, EndsAfterAPowerLossOnceADeadOldDiskIsDeclaredGone) {
  ResizeStage cluster;
  cluster.change_until(kJoint);
  cluster.wait(100ms);
  power_off(cluster);
  cluster.kill_disk(kA);
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(1min);
  EXPECT_THAT(cluster.remove_disk(kRival, kA).error(), HasSubstr("`tenure disk gone`"));
  ASSERT_TRUE(cluster.declare_gone(kRival, kA));
  EXPECT_TRUE(cluster.all_come_to(kLarge, 2min));
}

TEST(JointStep, IsEndedByACommandThatThenDoesItsOwnJob) {
  ResizeStage cluster;
  cluster.world.context().defences_off.insert("hosts-finish-a-vote");
  cluster.change_until(kJoint);
  cluster.wait(100ms);
  cluster.kill_disk(kD);
  cluster.kill_host(kLeader);
  cluster.wait(1min);
  EXPECT_TRUE(cluster.remove_disk(kRival, kD));
  EXPECT_TRUE(cluster.all_come_to(kLarge));
  EXPECT_EQ(cluster.step_of(kRival).vote(kD), Vote::kOut);
}

// K753.
TEST(SlowArrays, DoNotKeepADiskFromBeingVotedOut) {
  for (const Duration latency : {800ms, 1100ms, 1500ms}) {
    for (const bool is_dead : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s, dead: {}", to_seconds(latency), is_dead));
      Stage cluster({.hosts = 8});
      cluster.wait(1min);
      if (is_dead) cluster.kill_disk(kC);
      // With C the quickest, a renewal is over before B has answered.
      cluster.slow({kA, kC}, {.latency = latency}, kForGood);
      cluster.slow({kB}, {.latency = latency + 200ms}, kForGood);
      cluster.wait(20s);
      const Result<> removed = cluster.remove_disk(kLeader, kC);
      EXPECT_TRUE(removed) << removed.error();
      EXPECT_EQ(cluster.resets(), 0U);
    }
  }
}

// A host dies, array B is lost soon after, and C comes back with what it had long ago.
void lose_two_arrays_in_turn(LostStage& cluster, bool votes) {
  cluster.wait(1min);
  cluster.run_guest(kHolder, "vm", "x");
  cluster.crash_disk(kC, 1ms, 4min);
  cluster.wait(10s);
  if (votes) ASSERT_TRUE(cluster.remove_disk(kLeader, kC));
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  cluster.wait(20s);
  cluster.kill_disk(kB);
  power_off(cluster);
  cluster.wait(4min);
}

// K715.
TEST(SecondLostArray, LeavesTheGuestsIfTheFirstWasVotedOut) {
  LostStage cluster({.hosts = 4});
  lose_two_arrays_in_turn(cluster, true);
  ASSERT_EQ(maintain(cluster, 1 << kB), "");
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(1min);
  EXPECT_EQ(cluster.body(kRival, "vm"), "x");
}

TEST(SecondLostArray, LeavesTheGuestsOnTheOperatorsWord) {
  LostStage cluster({.hosts = 4});
  lose_two_arrays_in_turn(cluster, false);
  EXPECT_THAT(maintain(cluster, 1 << kB), HasSubstr("--none-restored"));
  ASSERT_EQ(maintain_with(cluster, {.keep_lost = true, .none_restored = true, .without = 1 << kB}),
            "");
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(1min);
  EXPECT_EQ(cluster.body(kRival, "vm"), "x");
}

}  // namespace
}  // namespace tenure::sim
