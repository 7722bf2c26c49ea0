// Two disks are added, or two are removed, while hosts run.

#include "protocol/node_lease.h"
#include "sim/stories/resize_stage.h"
#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Not;
using enum ResizeStage::Stage;

constexpr HostNumber kLeader = ResizeStage::kLeader;

// A ballot that meets the joint step halfway is run again, 0.1 s later.
constexpr Duration kLongestGrant = 150ms;

// The longest that a request for a free lease takes, from now until the command returns.
Duration longest_grant_in_the_change(ResizeStage& cluster) {
  Duration longest{};
  cluster.begin_change();
  for (int turn = 0; !cluster.is_done() && turn < 2000; ++turn, cluster.wait(200ms)) {
    const HostNumber host = turn % 4;
    const Instant asked = cluster.now();
    const Story::Call& call = cluster.ask(host, "free", 1min);
    EXPECT_THAT(cluster.await(call), granted());
    longest = std::max(longest, call.returned - asked);
    cluster.release(host, "free");
  }
  EXPECT_EQ(cluster.await_outcome(), "");
  return longest;
}

TEST(Resizing, GrantsGoOnFromThreeDisksToFiveAndBack) {
  ResizeStage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  for (const auto goal : {kLarge, kSmall, kLarge}) {
    const Instant began = cluster.now();
    EXPECT_LT(longest_grant_in_the_change(cluster), kLongestGrant);
    EXPECT_LT(cluster.now() - began, goal == kLarge ? 75s : 25s);
    EXPECT_TRUE(cluster.all_come_to(goal));
    EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  }
  cluster.kill_disk(kA);
  cluster.kill_disk(kB);
  cluster.wait(2min);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_THAT(cluster.acquire(kRival, cluster.lease_on(kC), 10s), granted());
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Resizing, OneDiskBecomesThreeAndIsThenNotNeeded) {
  ResizeStage cluster(one_of_three());
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  EXPECT_LT(longest_grant_in_the_change(cluster), kLongestGrant);
  cluster.kill_disk(kA);
  cluster.wait(2min);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_THAT(cluster.acquire(kRival, "free", 10s), granted());
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Resizing, AnyTwoOfFiveCanLeave) {
  for (uint32_t bits = 0; bits < 1U << kMaxDisks; ++bits) {
    const DiskSet kept(bits);
    if (kept.count() != 3) continue;
    SCOPED_TRACE(kept.to_string());
    ResizeStage cluster(five_that_keep(kept));
    const std::string lease = cluster.lease_on(places_in(kept).back());
    cluster.run_guest(kHolder, lease, "x");
    EXPECT_LT(longest_grant_in_the_change(cluster), kLongestGrant);
    for (const DiskNumber disk : places_in(cluster.moving())) cluster.kill_disk(disk);
    cluster.kill_disk(places_in(kept).front());
    cluster.wait(1min);
    cluster.reboot(kHolder);
    EXPECT_TRUE(cluster.joins(kHolder));
    cluster.wait(kFailover);
    EXPECT_THAT(cluster.names(kRival), ElementsAre(lease));
    EXPECT_THAT(cluster.acquire(kRival, lease, 1min), granted());
    EXPECT_EQ(cluster.resets(), 0U);
  }
}

TEST(Resizing, GrantsGoOnWithACache) {
  ResizeStage cluster(three_of_five({.hosts = 4, .grouping = kTinyGroups}));
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  for (int changes = 0; changes < 2; ++changes) {
    EXPECT_LT(longest_grant_in_the_change(cluster), kLongestGrant);
    cluster.wait(30s);
    for (const DiskNumber disk : places_in(cluster.step_of(kRival).places))
      EXPECT_EQ(pulse_at(cluster, disk, slot_of(cluster, kRival, 0)).cache.word, Voucher::kFull);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  }
}

TEST(Resizing, IsRefusedAtOnceIfItCannotWork) {
  ResizeStage cluster;
  const auto add = [&](DiskSet disks) {
    return cluster.command([&](auto done) { cluster.clients(kLeader).add_disks(disks, done); })
        .error();
  };
  const auto remove = [&](DiskSet disks) {
    return cluster
        .command([&](auto done) { cluster.clients(kLeader).remove_disks(disks, true, done); })
        .error();
  };
  EXPECT_THAT(add(1 << kD), HasSubstr("add two at once"));
  EXPECT_THAT(add(1 << kC | 1 << kD), HasSubstr("is not empty"));
  EXPECT_THAT(remove(0b110), HasSubstr("only a cluster of five"));
  ASSERT_TRUE(cluster.remove_disk(kLeader, kA));
  EXPECT_THAT(add(kDAndE), HasSubstr("disk 0 has no vote"));
  ASSERT_TRUE(cluster.add_disk(kLeader, kA));
  ASSERT_EQ(cluster.change(), "");
  EXPECT_THAT(add(kDAndE), HasSubstr("at most 5"));
  EXPECT_THAT(remove(1 << kD), HasSubstr("remove two at once"));
  cluster.kill_disk(kB);
  cluster.wait(5s);
  EXPECT_THAT(remove(kDAndE), HasSubstr("disk 1 is not ok here"));
}

// F903. The second command waits for the lease, and so finishes the first one's change.
TEST(Resizing, SucceedsOnlyForTheDisksThatWereAskedFor) {
  for (const DiskSet asked : {kDAndE, DiskSet(1 << kC | 1 << kD)}) {
    ResizeStage cluster;
    cluster.change_until(kWaiting);
    cluster.wait(2s);
    const Result<> added = cluster.command([&](auto done) {
      cluster.clients(kWitness).add_disks(asked, done);
      cluster.kill_host(kLeader);
    });
    EXPECT_EQ(added.has_value(), asked == kDAndE) << (added ? "" : added.error());
    EXPECT_TRUE(cluster.all_come_to(kLarge, 3min));
  }
}

TEST(Resizing, NamesAHostThatLacksANewDiskAndIsTakenBack) {
  ResizeStage cluster;
  cluster.hide(kWitness, {kE}, 3min);
  cluster.change_until(kWaiting);
  cluster.wait(20s);
  EXPECT_THAT(cluster.view(kLeader).disks.at(kD).progress, HasSubstr(cluster.name_of(kWitness)));
  EXPECT_THAT(cluster.await_outcome(),
              AllOf(HasSubstr("stay as they were"), HasSubstr(cluster.name_of(kWitness))));
  EXPECT_TRUE(cluster.all_come_to(kSmall));
  cluster.wait(3min);
  EXPECT_EQ(cluster.change(), "");
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Resizing, NamesAHostThatWouldBeLeftWithoutAMajority) {
  ResizeStage cluster(five_that_keep(kAToC));
  cluster.hide(kWitness, {kA, kB});
  cluster.wait(10s);
  EXPECT_THAT(cluster.change(),
              AllOf(HasSubstr("without a majority"), HasSubstr(cluster.name_of(kWitness))));
  EXPECT_FALSE(cluster.step_of(kRival).is_taken());
}

TEST(Resizing, IsTakenBackByTheNextLeaderForAHostThatCannotFollow) {
  ResizeStage cluster(five_that_keep(kAToC));
  cluster.freeze(kWitness, Part::kDaemon, 8s);
  cluster.wait(1s);
  cluster.hide(kWitness, {kA, kB});
  cluster.change_until(kJoint);
  cluster.wait(1s);
  cluster.kill_host(kLeader);
  cluster.wait(10s);
  ASSERT_EQ(cluster.stage_of(kRival), kJoint);
  EXPECT_TRUE(cluster.all_come_to(kLarge, 3min));
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Resizing, NewDisksCatchUpBeforeTheyVote) {
  ResizeStage cluster;
  cluster.change_until(kJoint);
  EXPECT_EQ(cluster.state_of(kD, kLeader), DiskState::kOk);
  EXPECT_EQ(cluster.state_of(kE, kLeader), DiskState::kOk);
  EXPECT_THAT(cluster.view(kLeader).disks.at(kD).progress, HasSubstr("count on both"));
}

TEST(Resizing, IsFinishedByOthersAfterAnyFault) {
  const std::vector<std::function<void(ResizeStage&)>> faults{
      [](ResizeStage& cluster) { cluster.kill_host(kLeader); },
      [](ResizeStage& cluster) { cluster.kill_daemon(kLeader, 100ms); },
      [](ResizeStage& cluster) { cluster.freeze(kWitness, Part::kDaemon, 20s); },
      [](ResizeStage& cluster) { cluster.kill_daemon(kHolder, 100ms); },
      [](ResizeStage& cluster) {
        for (const HostNumber host : cluster.world.all_hosts()) cluster.reboot(host);
      }};
  const std::vector<std::tuple<sim::Setup, ResizeStage::Stage, ResizeStage::Stage>> changes{
      {three_of_five(), kWaiting, kLarge},
      {three_of_five(), kJoint, kLarge},
      {one_of_three(), kJoint, kLarge},
      {five_that_keep(0b11001), kJoint, kSmall}};
  for (const auto& [setup, stage, goal] : changes) {
    for (size_t fault = 0; fault < faults.size(); ++fault) {
      SCOPED_TRACE(fmt::format("fault {}, around {}", fault, setup.kept.to_string()));
      ResizeStage cluster(setup);
      ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
      cluster.change_until(stage);
      cluster.wait(100ms);
      faults[fault](cluster);
      EXPECT_TRUE(cluster.all_come_to(goal, 4min));
      cluster.wait(1min);
      EXPECT_EQ(cluster.acquire(kRival, "vm").outcome == Outcome::kGranted, fault == 4);
      EXPECT_EQ(cluster.resets(), 0U);
    }
  }
}

TEST(Resizing, AnUnmappedLeaseComesToCoverTheNewDisks) {
  ResizeStage cluster;
  const auto ask_unmapped = [&](HostNumber host, const std::string& lease, bool shared) {
    return cluster.await(
        cluster.ask(host, {.lease = lease, .wait = 5s, .names_disk = false, .shared = shared}));
  };
  ASSERT_THAT(ask_unmapped(kHolder, "held", false), granted());
  ASSERT_THAT(ask_unmapped(kHolder, "shared", true), granted());
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = "mapped", .more_disks = kAToC})),
              granted());
  ASSERT_EQ(cluster.change(), "");
  cluster.kill_disk(kE);
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  EXPECT_THAT(ask_unmapped(kRival, "held", false), Not(granted()));
  EXPECT_THAT(ask_unmapped(kRival, "shared", false), Not(granted()));
  EXPECT_THAT(ask_unmapped(kRival, "mapped", false), granted());
}

TEST(Resizing, AnUnmappedRequestThatWaitsComesToCoverTheNewDisks) {
  ResizeStage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  const Story::Call& call =
      cluster.ask(kRival, {.lease = "vm", .wait = 10min, .names_disk = false});
  ASSERT_EQ(cluster.change(), "");
  cluster.release(kHolder, "vm");
  ASSERT_THAT(cluster.await(call), granted());
  cluster.wait(1s);
  EXPECT_EQ(cluster.view(kWitness, {"vm"}).leases.at(0).image_disks, kAToE);
}

TEST(Resizing, ACertainFenceWaitsForTheNewDisks) {
  ResizeStage cluster;
  const std::string node = cluster.name_of(kHolder);
  const Ask lease{
      .lease = node_lease_of(node), .more_disks = kAToC, .value = std::string(kOnATrialWatchdog)};
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, lease)), granted());
  ASSERT_EQ(cluster.change(), "");
  const auto fence = [&](auto done) {
    cluster.clients(kRival).fence_for_certain(node, true, done);
  };
  cluster.stall({kD}, 5min, Traffic::kWrites);
  cluster.kill_host(kHolder);
  EXPECT_FALSE(cluster.command(fence));
  cluster.wait(5min);
  EXPECT_TRUE(cluster.command(fence));
}

TEST(Resizing, RemovesNoDiskWhoseArrayMayHaveAnImage) {
  ResizeStage cluster(five_that_keep(kAToC));
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = "vm", .more_disks = 1 << kE})),
              granted());
  EXPECT_THAT(cluster.change(false),
              HasSubstr("the image of \"vm\" may be on the array of disk 4"));
  cluster.release(kHolder, "vm");
  cluster.begin_change(false);
  cluster.await_leader_at(kJoint);
  EXPECT_THAT(cluster.await(cluster.ask(kLeader, {.lease = "vm", .more_disks = 1 << kE})).reason,
              HasSubstr("disk 4 is being removed"));
  EXPECT_EQ(cluster.await_outcome(), "");
  EXPECT_THAT(cluster.await(cluster.ask(kRival, {.lease = "vm", .more_disks = 1 << kE})),
              granted());
  cluster.wait(1s);
  EXPECT_EQ(cluster.view(kWitness, {"vm"}).leases.at(0).image_disks, kAToC);
}

TEST(Resizing, IsTakenBackForAnImageThatCameAsItBegan) {
  ResizeStage cluster(five_that_keep(kAToC));
  cluster.begin_change(false);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.step_of(kLeader).is_taken(); }, 1min));
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = "vm", .more_disks = 1 << kE})),
              granted());
  EXPECT_THAT(cluster.await_outcome(), AllOf(HasSubstr("stay as they were"), HasSubstr("\"vm\"")));
  EXPECT_TRUE(cluster.all_come_to(kLarge));
}

sim::Setup with_long_drains(sim::Setup setup) {
  setup.timers.drain = 20s;
  setup.hostility = kHostile;
  return setup;
}

TEST(Resizing, OutwaitsADeadHostsWritesToAnArrayThatLeaves) {
  ResizeStage cluster(with_long_drains(five_that_keep(kAToC)));
  cluster.change_until(kJoint);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();
  ASSERT_EQ(cluster.await_outcome(), "");
  EXPECT_GT(cluster.now() - died, kDefaultTimers.fence + 19s);
}

// The holder's only trace is on A, D and E. The rival then reads B and C, which have a notice of
// it.
TEST(Resizing, ADeadHolderIsDrainedForThoughTheNewMajorityLacksItsRecord) {
  for (const Grouping grouping : {kNoCache, kTinyGroups}) {
    ResizeStage cluster(
        with_long_drains(five_that_keep(kAToC, {.hosts = 4, .grouping = grouping})));
    const std::string lease = cluster.lease_on(kA);
    // As if the holder had been cut off just after the leader's look at the pulses.
    cluster.world.context().defences_off.insert("a-step-strands-no-host");
    cluster.hide(kHolder, {kB, kC});
    cluster.wait(10s);
    cluster.change_until(kJoint);
    cluster.hold_up(kRival, {cluster.layout().record(*cluster.id_of(kHolder))}, Traffic::kAll);
    ASSERT_THAT(cluster.acquire(kHolder, lease, 10s), granted());
    cluster.kill_host(kHolder);
    cluster.world.context().defences_off.insert("leaving-arrays-are-drained");
    ASSERT_TRUE(cluster.world.run_until([&] { return cluster.stage_of(kRival) == kSmall; }, 2min));
    cluster.hide(kRival, {kA});
    cluster.world.array(kB).hold_sectors(kRival, {{0, 0}});
    cluster.world.array(kC).hold_sectors(kRival, {{0, 0}});
    const Instant asked = cluster.now();
    ASSERT_THAT(cluster.acquire(kRival, lease, 2min), granted());
    EXPECT_GT(cluster.now() - asked, 10s);
  }
}

TEST(Resizing, EndsOnlyOnceEachDiskHasHeardOfIt) {
  for (const DiskNumber disk : {kC, kE}) {
    ResizeStage cluster;
    cluster.change_until(kJoint);
    cluster.kill_disk(disk);
    EXPECT_THAT(cluster.await_outcome(), HasSubstr(fmt::format("disk {} to take the news", disk)));
    EXPECT_TRUE(cluster.all_come_to(kSmall));
    EXPECT_EQ(cluster.resets(), 0U);
  }
}

// A late write takes the step off the marks of A, as it may, and no record of a live host tells.
TEST(Resizing, AHostWithTheOldListJoinsNoOldMajority) {
  ResizeStage cluster;
  const Storage old_a = cluster.contents(kA);
  const Storage old_b = cluster.contents(kB);
  ASSERT_EQ(cluster.change(), "");
  for (const HostNumber host : cluster.world.all_hosts()) cluster.world.boot(host)->stop();
  cluster.wait(1min);
  cluster.swap_disk(kB, old_b);
  const SectorNo marks = cluster.layout().marks();
  cluster.contents(kA).write(marks, *Storage(old_a).read(marks, 1));
  cluster.hide(kHolder, {kC, kD, kE}, 5min);
  cluster.world.start(kHolder);
  EXPECT_FALSE(cluster.joins(kHolder, 4min));
  EXPECT_TRUE(cluster.joins(kHolder, 5min));
  EXPECT_EQ(cluster.stage_of(kHolder), kLarge);
  cluster.wait(5s);
  EXPECT_EQ(cluster.label_of(kB).places(), kAToE);
}

TEST(Resizing, AHostFollowsTheDisksThatHaveLeft) {
  ResizeStage cluster(five_that_keep(0b11001));
  cluster.kill_host(kHolder);
  ASSERT_EQ(cluster.change(), "");
  cluster.hide(kHolder, {kD, kE}, 3min);
  cluster.world.start(kHolder);
  EXPECT_FALSE(cluster.joins(kHolder, 2min));
  EXPECT_TRUE(cluster.joins(kHolder, 3min));
  EXPECT_EQ(cluster.stage_of(kHolder), kSmall);
}

TEST(Resizing, LeavesDisksThatCanBeVotedOutAndRepaired) {
  ResizeStage cluster(five_that_keep(0b11001));
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  ASSERT_EQ(cluster.change(), "");
  EXPECT_THAT(cluster.remove_disk(kLeader, kB).error(), HasSubstr("numbered 0, 3 and 4"));
  ASSERT_TRUE(cluster.remove_disk(kLeader, kD));
  ASSERT_TRUE(cluster.add_disk(kLeader, kD));
  cluster.swap_disk(kE, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kLeader, kE, true));
  cluster.wait(2min);
  EXPECT_EQ(cluster.label_of(kE).places(), 0b11001);
  cluster.kill_disk(kA);
  cluster.wait(1min);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Resizing, MaintenanceGoesByTheNewDisks) {
  ResizeStage cluster;
  const Generation before = cluster.run_guest(kHolder, "vm", "x");
  ASSERT_EQ(cluster.change(), "");
  power_off(cluster);
  EXPECT_THAT(maintain(cluster, {}, 3), HasSubstr("now has the disks 0 to 4"));
  ASSERT_EQ(maintain(cluster, 1 << kB), "");
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to(kLarge));
  cluster.wait(2min);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
  ASSERT_TRUE(cluster.repair(kLeader, kB, true));
  EXPECT_GT(cluster.acquire(kRival, "vm", 2min).generation, before);
}

TEST(Resizing, MaintenanceKeepsTheGapsAndHostsCanFillThem) {
  ResizeStage cluster(five_that_keep(0b11001));
  ASSERT_EQ(cluster.change(), "");
  power_off(cluster);
  EXPECT_THAT(maintain(cluster), HasSubstr("has no disk 1 any more"));
  ASSERT_EQ(maintain(cluster, cluster.moving()), "");
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to(kSmall));
  cluster.wait(1min);
  EXPECT_EQ(cluster.change(), "");
}

// The hosts may have gone on to either side, as far as the disks that answer can show.
TEST(Resizing, MaintenanceInTheJointStepNeedsAMajorityOfEachSide) {
  ResizeStage cluster(one_of_three());
  cluster.change_until(kJoint);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.label_of(kA).step.is_joint(); }, 1min));
  power_off(cluster);
  EXPECT_THAT(maintain(cluster, 1 << kA), HasSubstr("only a minority"));
  ASSERT_EQ(maintain(cluster, 1 << kB), "");
  EXPECT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to(kLarge));
}

}  // namespace
}  // namespace tenure::sim
