// A dead host's last record is on no disk that can be read, and only the board tells of it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr Duration kStall = 10min;

// The holder dies with its image writes queued on A. Its record is on A, and bad on B. A rival that
// never saw it waits for the lease.
struct HiddenHolder : testing::Test {
  HiddenHolder() {
    cluster.wait(2min);
    cluster.hide(kHolder, {kC}, 10s);
    cluster.acquire(kHolder, image_on(kA));
    cluster.stall({kA}, kStall);
    stall_ends = cluster.now() + kStall;
    cluster.wait(1s);
    cluster.kill_host(kHolder);
    cluster.wait(1min);
    cluster.corrupt(kB, cluster.layout().record(id));
    cluster.reboot(kRival, {.host_id = spare_id});
    EXPECT_TRUE(cluster.joins(kRival));
    waiting = &cluster.ask(kRival, image_on(kA), 1h);
    cluster.wait(10s);
  }

  void expect_grant_after_drain() {
    EXPECT_THAT(cluster.await(*waiting), granted());
    EXPECT_GE(waiting->returned, stall_ends + kQuickestDrain);
  }

  Stage cluster{{.hostility = kHostile}};
  const HostId id = cluster.id_of(kHolder).value();
  const HostId spare_id = cluster.unused_id();
  Instant stall_ends{};
  const Story::Call* waiting = nullptr;
};

TEST_F(HiddenHolder, IsStillDrainedForWhenItsRecordComesToLight) { expect_grant_after_drain(); }

TEST_F(HiddenHolder, IsStillDrainedForWhenItsIdIsUsedAgain) {
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  expect_grant_after_drain();
}

// The holder's record is on three of five disks, which forget in turn, each after the last has
// caught up. Its image is on a fourth, which is too slow to pass a drain check until the end.
TEST(LostRecord, IsStillDrainedFor) {
  Stage cluster({.disks = 5, .hostility = kHostile});
  const DiskNumber image = judge::image_disk("vm", 5);
  const Disks witnesses{(image + 1) % 5, (image + 2) % 5, (image + 3) % 5};
  cluster.kill_host(kRival);
  cluster.wait(2min);
  std::vector<Storage> copies;
  for (const DiskNumber disk : witnesses) copies.push_back(cluster.contents(disk));
  cluster.hide(kHolder, {(image + 4) % 5}, 10s);
  cluster.stall({image}, 20min);
  const Instant stall_ends = cluster.now() + 20min;
  cluster.hide(kHolder, {image}, 1s);
  {
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  }
  cluster.wait(1100ms);
  cluster.kill_host(kHolder);
  for (size_t i = 0; i < witnesses.size(); ++i) {
    cluster.swap_disk(witnesses[i], copies[i]);
    cluster.wait(5min);
    ASSERT_EQ(cluster.state_of(witnesses[i], kWitness), DiskState::kOk);
    cluster.end_doubt(witnesses[i]);
  }

  cluster.world.run_until(stall_ends);
  cluster.world.start(kRival);
  const Story::Call& call = cluster.ask(kRival, "vm", 1min);
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_GE(call.returned, stall_ends + kQuickestDrain);
}

// The holder's record is on B, which forgets, and on C, which is slow but is down for nobody.
TEST(LostRecord, IsFoundOnASlowDisk) {
  for (const Duration latency : {1500ms, 2500ms}) {
    Stage cluster({.hostility = kHostile});
    cluster.wait(2min);
    const Storage old_b = cluster.contents(kB);
    const Instant quick_again = cluster.now() + 10min;
    cluster.slow({kC}, {.latency = latency}, 10min);
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    cluster.wait(30s);
    cluster.hide(kHolder, {kA});
    {
      const NoRipening no_ripening(cluster.world);
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kC), 1min), granted());
    }
    cluster.stall({kC}, quick_again - cluster.now(), Traffic::kWrites);
    cluster.kill_host(kHolder);
    cluster.swap_disk(kB, old_b);
    cluster.wait(1s);

    cluster.world.start(kRival);
    const Story::Call& call = cluster.ask(kRival, image_on(kC), 1h);
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_GE(call.returned, quick_again);
  }
}

// Nothing resets a host that waits for an ID, so it can sleep with an old page of the board in hand
// until B has forgotten the holder and caught up, C is down, and all who knew of it have died.
TEST(LostRecord, StaysOnTheBoardThoughAHostWithNoIdWakesLate) {
  Stage cluster({.hostility = kHostile});
  cluster.wait(2min);
  const Instant wakes = cluster.now() + 10min;
  for (const DiskNumber disk : {kA, kB, kC}) cluster.corrupt(disk, cluster.layout().notice_page(1));
  cluster.reboot(kRival, {.host_id = cluster.id_of(kWitness)});
  cluster.when(kRival, Moment::kWriteSent, [&](DiskNumber) {
    cluster.freeze(kRival, Part::kWholeHost, wakes - cluster.now());
  });
  cluster.wait(1min);

  const Storage old_b = cluster.contents(kB);
  cluster.slow({kC}, {.latency = 1500ms}, 10min);
  cluster.hide(kHolder, {kA});
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC), 1min), granted());
  cluster.stall({kC}, 10min, Traffic::kWrites);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.world.run_until(wakes - 1s);
  ASSERT_EQ(cluster.state_of(kB, kWitness), DiskState::kOk);
  cluster.end_doubt(kB);

  cluster.stall({kC}, kStall);
  const Instant stall_ends = cluster.now() + kStall;
  cluster.kill_host(kWitness);
  cluster.wait(5s);
  cluster.reboot(kRival);
  const Story::Call& call = cluster.ask(kRival, image_on(kC), 1h);
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_GE(call.returned, stall_ends + kQuickestDrain);
}

// Writes that hang on C must not use up the turns of the reads that show B to have caught up.
TEST(LostRecord, ItsDiskCatchesUpThoughAnotherIsSlowToReadAndTakesNoWrites) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    for (const Duration latency : {1ms, 300ms, 1500ms, 2000ms}) {
      SCOPED_TRACE(fmt::format("seed {}, {} s", seed, to_seconds(latency)));
      Stage cluster({.seed = seed, .hosts = 2, .hostility = kHostile});
      cluster.wait(2min);
      const Storage old_b = cluster.contents(kB);
      ASSERT_THAT(cluster.acquire(kRival, "other"), granted());
      cluster.slow({kC}, {.latency = latency}, kForGood);
      if (seed % 2 == 0) cluster.hide(kHolder, {kA});
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kC), 1min), granted());
      cluster.stall({kC}, kForGood, Traffic::kWrites);
      // With no death to drain for, the hung probes are those for the hosts' own pulses.
      seed % 2 == 0 ? cluster.kill_host(kHolder) : cluster.wait(seed * 10s);
      cluster.swap_disk(kB, old_b);
      cluster.wait(10s);
      ASSERT_EQ(cluster.state_of(kB, kRival), DiskState::kStale);
      cluster.wait(3min);
      EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
    }
  }
}

// Two restores at once break an assumption, but must not leave a cluster that nobody can join.
TEST(LostRecord, AHostWithNoIdLiftsTheMarksThatKeepItOut) {
  Stage cluster;
  const Storage old_a = cluster.contents(kA);
  const Storage old_b = cluster.contents(kB);
  cluster.wait(1min);
  cluster.swap_disk(kA, old_a);
  cluster.swap_disk(kB, old_b);
  cluster.wait(5s);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB}) cluster.corrupt(disk, cluster.layout().notice_page(1));
  cluster.wait(1min);

  cluster.world.start(kRival);
  EXPECT_TRUE(cluster.joins(kRival));
}

// The power fails, and B comes back old. No disk is down for everyone, but neither host reaches
// them all, so both wait a fence time. Only the one with no ID yet can tell the other what B
// forgot.
TEST(LostRecord, IsPassedOnByAHostThatHasYetToJoin) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage cluster({.seed = seed});
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    const Storage old_b = cluster.contents(kB);
    cluster.hide(kHolder, {kA});
    cluster.wait(10min);
    const Generation old = cluster.acquire(kHolder, image_on(kA), 1min).generation;
    cluster.kill_host(kHolder);
    cluster.swap_disk(kB, old_b);
    cluster.wait(1s);

    cluster.hide(kRival, {kC});
    cluster.hide(kWitness, {kB});
    // A right clock would raise the generation by itself.
    for (const HostNumber host : {kRival, kWitness})
      cluster.world.context().wall_errors[host] = -1h;
    cluster.world.start(kWitness);
    cluster.world.start(kRival);
    EXPECT_GT(cluster.acquire(kRival, image_on(kA), 5min).generation, old) << seed;
  }
}

// Its daemon runs on until the feeder answers, and could freeze with an old page in hand.
TEST(LostRecord, IsNotOverwrittenByAHostThatHasLeft) {
  Stage cluster;
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.freeze(kHolder, Part::kFeeder, 5s);
  cluster.world.boot(kHolder)->stop();
  cluster.wait(1s);
  ASSERT_TRUE(cluster.up(kHolder));
  cluster.corrupt(kA, cluster.layout().notice_page(1));
  const Storage before = cluster.contents(kA);
  cluster.blip({kHolder}, {kA});
  cluster.wait(2s);
  EXPECT_TRUE(cluster.contents(kA).same_contents(before));
}

}  // namespace
}  // namespace tenure::sim
