// A daemon that is killed at any step carries on as the same incarnation, or its host is reset.

#include "protocol/layout/entry.h"
#include "protocol/layout/record.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class Restarts : public Stage {
 public:
  using Stage::Stage;

  void restart(HostNumber host) {
    kill_daemon(host, 10ms);
    wait(100ms);
  }
  void restart_at(HostNumber host, Point point) {
    upon(host, point, [=, this] { kill_daemon(host, 10ms); });
    wait(100ms);
  }
  Result<> pause_holder() {
    std::optional<Result<>> paused;
    Daemon& daemon = world.boot(kHolder)->daemon();
    daemon.process().run([&] { daemon.node().pause([&](Result<> r) { paused = std::move(r); }); });
    world.run_until([&] { return paused.has_value(); }, 10s, 1ms);
    return paused.value();
  }
  Generation offer(HostNumber host) {
    const Generation generation = acquire(host, "vm").generation;
    clients(host).offer("vm", [](const std::optional<Ask>& ask) { EXPECT_TRUE(ask); });
    wait(20ms);
    return generation;
  }
  AcquireResult present(HostNumber host, Generation generation) {
    return await(ask(host, {.lease = "vm", .wait = 10s, .presents = generation}));
  }
  Record record_on(DiskNumber disk) {
    return decode_record(sector_at(*contents(disk).read(layout().record(id_), 1), 0));
  }
  // The holder's first sectors of entries.
  Buffer area_on(DiskNumber disk) { return contents(disk).read(layout().area(id_), 2); }

 private:
  const HostId id_ = *id_of(kHolder);
};

TEST(Restart, KeepsTheIdTheEpochAndEveryLease) {
  Restarts cluster({.hostility = kHostile});
  std::vector<Generation> generations(150);
  for (size_t i = 0; i < generations.size(); ++i)
    generations[i] = cluster.acquire(kHolder, fmt::format("vm-{}", i)).generation;
  const Holder before = cluster.holder_of("vm-0", kRival).value();
  const Story::Call& rival = cluster.ask(kRival, "vm-7", 3min);

  cluster.kill_daemon(kHolder, 20s);
  cluster.wait(2min);

  EXPECT_FALSE(rival.result);
  for (size_t i = 0; i < generations.size(); ++i) {
    const Holder after = cluster.holder_of(fmt::format("vm-{}", i), kWitness).value();
    EXPECT_EQ(std::tie(after.id, after.epoch, after.generation),
              std::tie(before.id, before.epoch, generations[i]));
  }
  EXPECT_TRUE(cluster.release(kHolder, "vm-7"));
  EXPECT_GT(cluster.await(rival).generation, generations[7]);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Restart, AnAcquireAndAReleaseAreCarriedOnFromAnyStep) {
  for (const Point step : every_step(3)) {
    SCOPED_TRACE(step);
    Restarts cluster({.hostility = kHostile});
    const Story::Call& call = cluster.ask(kHolder, "vm", 1min);
    cluster.restart_at(kHolder, step);
    ASSERT_THAT(cluster.await(call), granted());
    EXPECT_THAT(cluster.acquire(kRival, "vm", 5s), has_outcome(Outcome::kTimeout));

    cluster.clients(kHolder).release("vm");
    cluster.restart_at(kHolder, step);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 10s), granted());
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(Restart, ALateWriteOfTheDeadDaemonUndoesNothingHoweverOftenItsSuccessorsDie) {
  for (const int deaths : {1, 2, 5}) {
    Restarts cluster({.hostility = kHostile});
    cluster.delay_write(kHolder, {kA, kB, kC}, 1900ms);
    const Story::Call& first = cluster.ask(kHolder, "first");
    cluster.wait(1ms);
    cluster.clients(kHolder).cancel(first.id);
    for (int death = 0; death < deaths; ++death) cluster.restart(kHolder);

    ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
    cluster.wait(2500ms);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  }
}

TEST(Restart, RidesOutTheLongestAbsenceAtTheWorstPhase) {
  for (const auto& [profile, away] : {std::pair("default", 30s), {"fast", 15s}, {"patient", 70s}}) {
    Restarts cluster({.timers = *Timers::profile(profile), .hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    cluster.wait_for_renewal(kHolder);
    cluster.wait(100ms);
    cluster.upon(kHolder, {Moment::kWriteSent, 3}, [&] { cluster.kill_daemon(kHolder, away); });
    EXPECT_THAT(cluster.acquire(kRival, "vm", 5min), has_outcome(Outcome::kTimeout)) << profile;
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(Restart, AnIdleDaemonNeedsNoDrainCheck) {
  Restarts cluster;
  cluster.world.context().defences_off.insert("a-restart-is-a-break");  // That takes as long.
  cluster.wait_for_renewal(kHolder);
  cluster.wait(100ms);
  cluster.kill_daemon(kHolder, 1ms);
  const Instant killed = cluster.now();
  EXPECT_THAT(cluster.acquire(kHolder, "vm"), granted());
  EXPECT_LT(cluster.now() - killed, kDrain / 2);
}

TEST(Restart, VersionsRiseEvenPastOneThatReachedOnlyAHiddenDisk) {
  Restarts cluster;
  cluster.hide(kHolder, {kB, kC}, 300ms);
  for (int lease = 0; lease < 20; ++lease) {
    cluster.ask(kHolder, std::to_string(lease), 1min);
    cluster.wait(10ms);
  }
  cluster.clients(kHolder).cancel_all();
  cluster.wait(10ms);
  const Stamp hidden = cluster.record_on(kA).stamp;
  cluster.hide(kHolder, {kA});
  cluster.restart(kHolder);
  cluster.wait(5s);
  EXPECT_GT(cluster.record_on(kB).stamp, hidden);
}

TEST(Restart, NoNumberInTheRecordFalls) {
  Restarts cluster;
  cluster.wait(1min);
  cluster.acquire(kHolder, "vm");
  cluster.release(kHolder, "vm");
  cluster.wait(100ms);
  const Record before = cluster.record_on(kA);
  cluster.restart(kHolder);
  const Record after = cluster.record_on(kA);
  EXPECT_GT(after.stamp, before.stamp);
  EXPECT_EQ(after.renewal, before.renewal + 1);
  EXPECT_GT(after.changes, before.changes);
  EXPECT_GE(after.floor, before.floor);
  EXPECT_GT(after.highest, before.highest);
  EXPECT_GT(after.renewed, before.renewed);
  EXPECT_GE(after.vouched, before.vouched);
}

TEST(Restart, AnEntryStaysInItsSector) {
  Restarts cluster;
  const std::string first(250, 'a');
  const std::string second(250, 'b');
  cluster.acquire(kHolder, first);
  cluster.acquire(kHolder, second);
  cluster.release(kHolder, first);
  cluster.restart(kHolder);
  const Buffer area = cluster.area_on(kA);
  std::vector<Entry> entries;
  decode_entries(sector_at(*area, 1), entries);
  EXPECT_EQ(stamp_of(sector_at(*area, 1)), cluster.record_on(kA).stamp);
  EXPECT_EQ(entries.at(0).lease, second);
}

TEST(Restart, AHostThatHasLeftDoesNotResume) {
  Restarts cluster;
  cluster.wait_for_renewal(kHolder);
  cluster.wait(100ms);
  cluster.when(kHolder, Moment::kDisarm, [&](auto) { cluster.kill_daemon(kHolder, 10ms); });
  cluster.world.boot(kHolder)->stop();
  cluster.wait(1min);
  EXPECT_TRUE(cluster.record_on(kA).left);
  EXPECT_FALSE(cluster.world.boots(kHolder).back().daemon().id());
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Restart, RenewsAndReleasesWhileADiskIsDown) {
  Restarts cluster;
  cluster.acquire(kHolder, "vm");
  cluster.kill_disk(judge::image_disk("vm", 3) == kA ? kB : kA);
  cluster.restart(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_TRUE(cluster.release(kHolder, "vm", 5s));
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Restart, CatchesADiskThatForgotMeanwhile) {
  Restarts cluster;
  const Storage old = cluster.contents(kA);
  cluster.acquire(kHolder, "vm");
  cluster.wait(100ms);
  cluster.kill_daemon(kHolder, 100ms);
  cluster.begin_doubt(kA);
  cluster.contents(kA) = old;
  cluster.freeze(kRival, Part::kDaemon, 2s);
  cluster.freeze(kWitness, Part::kDaemon, 2s);
  cluster.wait(1s);
  EXPECT_EQ(cluster.state_of(kA, kHolder), DiskState::kStale);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

TEST(Restart, GainsNoTimeAndStopsItsHoldersThoughNoDiskAnswers) {
  Restarts cluster;
  cluster.acquire(kHolder, "vm");
  cluster.wait_for_renewal(kHolder);
  const Instant expiry = cluster.now() + kDefaultTimers.expiry;
  cluster.hide(kHolder, {kA, kB, kC});
  for (int times = 0; times < 3; ++times) {
    cluster.wait(11s);
    cluster.restart(kHolder);
  }
  cluster.world.run_until(expiry - 100ms);
  EXPECT_TRUE(cluster.clients(kHolder).process().alive());
  cluster.world.run_until(expiry + 100ms);
  EXPECT_FALSE(cluster.clients(kHolder).process().alive());
  EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), granted());
}

// A610.
TEST(Restart, JustAfterAHandoverKeepsTheHoldersProcess) {
  Restarts cluster;
  const Ask taker{.lease = "vm", .wait = 10s, .presents = cluster.offer(kHolder), .pid = 77};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, taker)), granted());
  cluster.restart(kRival);
  cluster.wait(30s);
  EXPECT_EQ(cluster.holder_of("vm", kWitness).value().pid, 77);
}

TEST(Restart, AnOfferStaysOpenAndIsTakenOnlyOnce) {
  Restarts cluster;
  const Generation generation = cluster.offer(kHolder);
  cluster.restart(kHolder);
  EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());

  // The giver cannot close its offer, so only the receiver's entry shows that it was taken.
  cluster.freeze(kHolder, Part::kDaemon, 9s);
  ASSERT_THAT(cluster.present(kRival, generation), granted());
  ASSERT_TRUE(cluster.release(kRival, "vm"));
  cluster.restart(kRival);
  cluster.wait(3s);
  EXPECT_THAT(cluster.present(kWitness, generation), has_outcome(Outcome::kOutdated));
}

TEST(Restart, ATakeBackThatIsCutShortLeavesTheOfferOpen) {
  Restarts cluster;
  const Generation generation = cluster.offer(kHolder);
  const Story::Call& call = cluster.ask(kHolder, {.lease = "vm", .presents = generation});
  cluster.upon(kHolder, {Moment::kWriteLanded, 1}, [&] { cluster.kill_daemon(kHolder, 10ms); });
  cluster.clients(kHolder).cancel(call.id);
  cluster.wait(5s);
  EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());
  EXPECT_THAT(cluster.present(kHolder, generation), granted());
}

// A paused guest may still be writing, so its offer must not end with no grant in its place.
TEST(Restart, ATakeBackThatHasWonButIsNotYetGrantedLeavesTheOfferOpen) {
  Restarts cluster;
  std::vector<Ask> asks;
  for (const char* lease : {"first", "second", "vm"}) {
    cluster.acquire(kHolder, lease);
    cluster.clients(kHolder).offer(lease, [&](const auto& ask) { asks.push_back(ask.value()); });
  }
  cluster.wait(1s);

  // The last two win in one round, and the daemon dies as it grants the earlier of them.
  const Story::Call* last = nullptr;
  for (Ask& ask : asks) {
    ask.wait = 10s;
    last = &cluster.ask(kHolder, ask);
  }
  cluster.restart_at(kHolder, {Moment::kGrant, 2});
  EXPECT_THAT(cluster.await(*last), granted());
}

TEST(Restart, AnOfferIsStillClosedInTwoSteps) {
  Restarts cluster;
  cluster.offer(kHolder);
  cluster.hide(kHolder, {kB, kC}, 10s);
  cluster.clients(kHolder).close_offer("vm");
  cluster.wait(100ms);
  cluster.restart(kHolder);
  cluster.wait(5s);
  const Bytes sector = *cluster.area_on(kA);
  std::vector<Entry> entries;
  decode_entries(sector_at(sector, 0), entries);
  EXPECT_EQ(stamp_of(sector_at(sector, 0)), cluster.record_on(kA).stamp);
  EXPECT_EQ(entries.at(0).state, EntryState::kClosing);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 20s), granted());
}

TEST(Restart, ADeadHoldersImageIsStillDrained) {
  for (const bool shared : {false, true}) {
    Restarts cluster({.hostility = kHostile});
    const std::string lease = image_on(kC);
    cluster.await(cluster.ask(kHolder, {.lease = lease, .write_every = 500ms, .shared = shared}));
    cluster.stall({kC}, 20s);
    const Instant wakes = cluster.now() + 20s;
    cluster.wait(1s);
    cluster.clients(kHolder).crash_holder(lease);
    cluster.wait(1s);
    cluster.restart(kHolder);
    EXPECT_THAT(cluster.acquire(kRival, lease, 1min), granted());
    EXPECT_GT(cluster.now(), wakes + kDrain);
  }
}

TEST(Restart, TheDutyToDrainForTheIdsLastHolderIsKept) {
  Restarts cluster({.hostility = kHostile});
  const std::string lease = image_on(kC);
  const HostId id = *cluster.id_of(kHolder);
  cluster.acquire(kHolder, lease);
  cluster.stall({kC}, 3min);
  const Instant wakes = cluster.now() + 3min;
  cluster.wait(11s);
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder, 2min));
  cluster.restart(kHolder);
  cluster.wait(5s);
  EXPECT_THAT(cluster.acquire(kRival, lease, 5min), granted());
  EXPECT_GT(cluster.now(), wakes + kDrain);
  cluster.wait(5s);
}

TEST(Restart, KeepsReadersAndALeadersValue) {
  Restarts cluster;
  for (int reader = 0; reader < 2; ++reader)
    cluster.await(cluster.ask(kHolder, {.lease = "base", .shared = true}));
  cluster.await(cluster.ask(kHolder, {.lease = "leader", .election = true, .value = "here"}));
  cluster.restart(kHolder);

  EXPECT_EQ(cluster.view(kRival, {"leader"}).leases.at(0).value, "here");
  cluster.clients(kHolder).crash_holder("base");
  cluster.wait(5s);
  EXPECT_THAT(cluster.acquire(kRival, "base"), busy());
  ASSERT_TRUE(cluster.release(kHolder, "base"));
  EXPECT_THAT(cluster.acquire(kRival, "base"), granted());
}

TEST(Restart, ADaemonThatDiesAsItJoinsOrLeavesCostsNoReset) {
  for (const Point step : every_step(3)) {
    SCOPED_TRACE(step);
    Restarts cluster;
    cluster.reboot(kHolder);
    cluster.upon(kHolder, {Moment::kArm, 1}, [] {});
    cluster.restart_at(kHolder, step);
    ASSERT_TRUE(cluster.joins(kHolder));

    cluster.when(kHolder, Moment::kWriteLanded, [&](auto) { cluster.kill_daemon(kHolder, 10ms); });
    cluster.world.boot(kHolder)->stop();
    cluster.wait(1min);
    EXPECT_FALSE(cluster.up(kHolder));
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(Restart, ComingTooLateFreesNothingBeforeTheReset) {
  for (const Duration away : {kDefaultTimers.expiry + 100ms, Duration(1min)}) {
    Restarts cluster({.hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    cluster.wait_for_renewal(kHolder);
    cluster.kill_daemon(kHolder, away);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), granted());
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }
}

TEST(Restart, APauseIsRefusedWhileTheDisksAreInTrouble) {
  Restarts cluster;
  cluster.world.context().defences_off.insert("a-restart-is-a-break");  // It would hide a drain.
  cluster.stall({kA, kB}, 10s);
  const Story::Call& call = cluster.ask(kHolder, "vm", 1min);
  cluster.wait(5s);
  EXPECT_THAT(cluster.pause_holder().error(), HasSubstr("no majority"));
  EXPECT_THAT(cluster.await(call), granted());

  cluster.wait_for_renewal(kHolder);
  const Story::Call& held_back = cluster.ask(kHolder, "other", 1min);
  cluster.wait(200us);
  ASSERT_TRUE(cluster.pause_holder());
  cluster.restart(kHolder);
  cluster.wait(kDrain / 2);
  EXPECT_TRUE(held_back.granted());
}

TEST(Restart, APauseJustAfterACrashOutlastsADrainThoughTheTimersAreShort) {
  Restarts cluster({.timers = *Timers::custom(1s, 10s)});
  cluster.ask(kHolder, "vm", 1min);
  cluster.wait(200us);
  cluster.restart(kHolder);
  EXPECT_TRUE(cluster.pause_holder());
}

TEST(Restart, APauseJustAfterACrashWaitsForTheDeadDaemonsWriteToDrain) {
  Restarts cluster;
  cluster.ask(kHolder, "vm", 1min);
  cluster.wait(200us);
  cluster.restart(kHolder);
  const Instant resumed = cluster.now();
  EXPECT_TRUE(cluster.pause_holder());
  EXPECT_GT(cluster.now(), resumed + kDrain / 2);
}

}  // namespace
}  // namespace tenure::sim
