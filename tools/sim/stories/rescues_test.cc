// Definitions, rescues, and the watch on estates.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// It does not compress.
std::string noise(size_t bytes, uint64_t seed) {
  Random random(seed);
  std::string text(bytes, '\0');
  for (char& letter : text) letter = static_cast<char>(random.below(256));
  return text;
}

class Orphaned : public LostStage {
 public:
  explicit Orphaned(uint64_t seed = 1) : LostStage({.seed = seed, .hosts = 4}) {
    run_guest(kHolder, "vm", "xml");
    bury(kHolder);
    lost = list(kRival).at(0);
  }

  LostLease lost;
};

TEST(Definitions, AHostThatDiesAtAnyStepOfAChangeLeavesTheOldOneOrTheNew) {
  const std::string old = noise(5000, 1);
  const std::string next = noise(5000, 2);
  for (const Point point : every_step(9)) {
    LostStage cluster;
    cluster.run_guest(kHolder, "vm", old);
    const auto change = cluster.start_define(kHolder, "vm", next);
    cluster.upon(kHolder, point, [&] { cluster.kill_host(kHolder); });
    cluster.wait(kFailover);
    const std::string found = cluster.body(kRival, "vm");
    EXPECT_TRUE(found == next || (found == old && !change->has_value())) << point;
  }
}

// Z93. The dead host's last change is only on A, which returns while a reader holds the rescue up.
// The reader then dies, and the rescuer reads the will again as it waits for that drain.
TEST(Definitions, OneThatComesToLightDuringARescueIsCopiedAfresh) {
  constexpr HostNumber kReader = 3;
  const std::string lease = image_on(kB);
  LostStage cluster({.hosts = 4});
  const Generation lost = cluster.run_guest(kHolder, lease, "old");
  cluster.wait(1min);
  for (const HostNumber host : {kRival, kWitness, kReader}) cluster.hide(host, {kA}, 1min);
  const Range heads = cluster.full_layout(kHolder).will_heads(cluster.id_of(kHolder).value());
  cluster.fail_sectors({kHolder}, {kB, kC}, heads, kForGood);
  cluster.start_define(kHolder, lease, "new");
  cluster.wait(1s);
  cluster.bury(kHolder);
  cluster.wait(2 * kVerdictSlack);
  ASSERT_THAT(cluster.await(cluster.ask(kReader, {.lease = lease, .shared = true})), granted());
  const auto& rescue = cluster.ask(kRival, {.lease = lease, .wait = 5min, .if_lost = lost});
  cluster.wait(1s);
  ASSERT_EQ(cluster.body(kRival, lease), "old");

  cluster.wait(2min);
  cluster.kill_host(kReader);
  ASSERT_THAT(cluster.await(rescue), granted());
  EXPECT_EQ(cluster.body(kRival, lease), "new");
  ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kRival, lease)));
  cluster.bury(kRival);
  EXPECT_EQ(cluster.body(kWitness, lease), "new");
}

TEST(Definitions, OneThatIsChangingIsNeverRead) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "xml");
  ASSERT_TRUE(cluster.finish<void>(cluster.start<void>(kHolder, [](LostCalls& calls, auto done) {
    calls.mark("vm", 0, Defined::kChanging, done);
  })));
  cluster.bury(kHolder);
  const LostLease lost = cluster.list(kRival).at(0);
  EXPECT_EQ(lost.defined, Defined::kChanging);
  EXPECT_EQ(lost.guest, GuestFacts("guest", "libvirt", 7, 1 << 30, {0, 2}));
  EXPECT_THAT(cluster.body(kRival, "vm"), HasSubstr("changing"));
}

TEST(Definitions, OneThatDoesNotFitLeavesNoStaleOne) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "old");
  EXPECT_THAT(
      cluster.define(kHolder, "vm", std::string(kMaxDefinitionBytes + 1, 'x')).error().reason,
      HasSubstr("the limit is"));
  EXPECT_EQ(cluster.body(kHolder, "vm"), "old");
  const std::string largest = noise(kMaxDefinitionBytes, 1);
  for (int i = 0; i < 11; ++i) cluster.run_guest(kHolder, fmt::format("large-{}", i), largest);
  EXPECT_THAT(cluster.define(kHolder, "vm", largest).error().reason, HasSubstr("no room"));
  EXPECT_THAT(cluster.body(kHolder, "vm"), HasSubstr("changing"));
  cluster.release(kHolder, "large-3");
  EXPECT_TRUE(cluster.define(kHolder, "vm", largest));
  cluster.bury(kHolder);
  for (const char* lease : {"vm", "large-2", "large-4"})
    EXPECT_TRUE(cluster.body(kRival, lease) == largest) << lease;
}

TEST(Definitions, TheyOutlastAPauseAndRestartsOfTheDaemon) {
  for (const Point point : every_step(6)) {
    LostStage cluster;
    for (const char* lease : {"paused", "stopped"}) cluster.run_guest(kHolder, lease, "old");
    std::optional<Ask> back;
    cluster.clients(kHolder).offer("paused", [&](auto ask) { back = ask; });
    cluster.clients(kHolder).release("stopped");
    const auto change = cluster.start_define(kHolder, "paused", "new");
    cluster.upon(kHolder, point, [&] { cluster.kill_daemon(kHolder, 10ms); });
    cluster.wait(10s);
    ASSERT_TRUE(cluster.finish<void>(change)) << point;
    ASSERT_THAT(cluster.await(cluster.ask(kHolder, back.value())), granted());
    cluster.wait(1s);
    cluster.bury(kHolder);
    EXPECT_EQ(cluster.names(kRival), Names{"paused"}) << point;
    EXPECT_EQ(cluster.body(kRival, "paused"), "new") << point;
  }
}

TEST(Rescues, ARescuerThatDiesAtAnyStepLosesNothing) {
  for (const Point point : every_step(36)) {
    Orphaned cluster;
    cluster.when(kRival, Moment::kGrant, [&](DiskNumber) {
      cluster.world.context().timeline.after(1ms, [&] { cluster.start_settle(kRival, "vm"); });
    });
    cluster.start_rescue(kRival, cluster.lost);
    cluster.upon(kRival, point, [&] { cluster.kill_host(kRival); });
    cluster.wait(kFailover);
    const std::vector<LostLease> list = cluster.list(kWitness);
    ASSERT_THAT(list, SizeIs(1)) << point;
    EXPECT_EQ(list[0].hosts_lost, list[0].generation == cluster.lost.generation ? 1 : 2) << point;
    ASSERT_THAT(cluster.await(cluster.start_rescue(kWitness, list[0])), granted()) << point;
    ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kWitness, "vm")));
    EXPECT_EQ(cluster.body(kWitness, "vm"), "xml") << point;
    cluster.release(kWitness, "vm");
    cluster.bury(kWitness);
    EXPECT_THAT(cluster.list(3), IsEmpty()) << point;
  }
}

// Returns the definitions that fitted.
std::map<std::string, std::string> fill_will(LostStage& cluster, HostNumber host) {
  std::map<std::string, std::string> bodies;
  for (const size_t bytes : {kMaxDefinitionBytes, kMaxDefinitionBytes / 16, size_t{1}}) {
    for (bool fits = true; fits;) {
      const std::string lease = fmt::format("filler-{}", bodies.size());
      const std::string body = noise(bytes, bodies.size());
      cluster.acquire(host, lease);
      fits = cluster.define(host, lease, body).has_value();
      fits ? void(bodies[lease] = body) : void(cluster.release(host, lease));
    }
  }
  return bodies;
}

// T233.
TEST(Rescues, AHostWithNoRoomForTheDefinitionIsRefused) {
  Orphaned cluster;
  fill_will(cluster, kRival);
  EXPECT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.lost)).reason,
              HasSubstr("no room"));
  EXPECT_EQ(cluster.list(kWitness), std::vector{cluster.lost});
}

TEST(Rescues, AnOpenOneKeepsItsRoomThroughARestartOfTheDaemon) {
  Orphaned cluster;
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.lost)), granted());
  fill_will(cluster, kRival);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(10s);
  EXPECT_TRUE(cluster.finish<void>(cluster.start_settle(kRival, "vm")));
  cluster.bury(kRival);
  EXPECT_EQ(cluster.body(kWitness, "vm"), "xml");
}

TEST(Rescues, AHostWhoseWillWasFullTakesAllItsGuestsBackAndDefinesThemAgain) {
  LostStage cluster;
  const auto bodies = fill_will(cluster, kHolder);
  cluster.reboot(kHolder, {.host_id = cluster.id_of(kHolder)});
  ASSERT_TRUE(cluster.joins(kHolder));
  for (const LostLease& lost : cluster.list(kHolder)) {
    ASSERT_THAT(cluster.await(cluster.start_rescue(kHolder, lost)), granted()) << lost.name;
    ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kHolder, lost.name)));
    ASSERT_TRUE(cluster.define(kHolder, lost.name, bodies.at(lost.name))) << lost.name;
  }
  cluster.bury(kHolder);
  for (const auto& [lease, body] : bodies) EXPECT_TRUE(cluster.body(kRival, lease) == body);
}

TEST(Rescues, OneThatCannotReadTheDefinitionWritesNoReceiptUntilItsGuestStops) {
  for (const bool dies : {true, false}) {
    Orphaned cluster;
    const Range will = cluster.full_layout(kRival).will(cluster.lost.estate);
    const SectorNo body = will.first + will.count / 4 * 3 - 1;
    const Buffer saved = cluster.contents(kA).read(body, 1);
    for (const DiskNumber disk : {kA, kB, kC})
      cluster.contents(disk).write(body, Bytes(kSectorBytes));
    ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.lost)), granted());
    cluster.start_settle(kRival, "vm");
    cluster.wait(5s);
    dies ? cluster.bury(kRival) : void(cluster.release(kRival, "vm"));
    for (const DiskNumber disk : {kA, kB, kC}) cluster.contents(disk).write(body, *saved);
    EXPECT_THAT(cluster.body(kWitness, "vm"), HasSubstr(dies ? "xml" : "neither lost nor held"));
  }
}

TEST(Rescues, OneThatEndsUnsettledIsLostAgainAtItsOwnGeneration) {
  Orphaned cluster;
  const AcquireResult first = cluster.await(cluster.start_rescue(kRival, cluster.lost));
  EXPECT_THAT(cluster.list(kWitness), IsEmpty());
  cluster.release(kRival, "vm");
  const LostLease again = cluster.list(kWitness).at(0);
  EXPECT_EQ(std::tuple(again.generation, again.host_id, again.tries, again.hosts_lost),
            std::tuple(first.generation, *cluster.id_of(kRival), 1, 1));
  EXPECT_THAT(cluster.await(cluster.start_rescue(kWitness, cluster.lost)),
              has_outcome(Outcome::kOutdated));
  EXPECT_THAT(cluster.await(cluster.start_rescue(kWitness, again)), granted());
  EXPECT_EQ(cluster.body(kWitness, "vm"), "xml");
}

TEST(Rescues, AGuestThatRanAndWasStoppedWhileARescuerWaitedIsNotRescued) {
  LostStage cluster;
  const std::string lease = image_on(kC);
  cluster.run_guest(kHolder, lease, "xml");
  cluster.wait(1min);
  cluster.stall({kC}, 70s);
  cluster.bury(kHolder);
  cluster.wait(10s);
  const auto& rescue = cluster.ask(
      kRival, {.lease = lease, .wait = 2min, .if_lost = cluster.list(kRival).at(0).generation});
  cluster.wait(5s);
  ASSERT_THAT(cluster.await(cluster.ask(
                  kWitness, {.lease = lease, .wait = 10s, .hold = 0s, .election = true})),
              granted());
  EXPECT_THAT(cluster.await(rescue), has_outcome(Outcome::kOutdated));
}

TEST(Rescues, TheLoserOfARaceDoesNotWaitForTheWinner) {
  Orphaned cluster;
  const LostLease lost = cluster.list(kRival).at(0);
  const auto& one = cluster.start_rescue(kRival, lost);
  const auto& other = cluster.start_rescue(kWitness, lost);
  cluster.wait(3s);
  ASSERT_TRUE(one.result && other.result);
  EXPECT_THAT(*(one.granted() ? other : one).result, has_outcome(Outcome::kOutdated));
}

// I51. With a disk away, reads are not sure for a fence time after another has restarted.
TEST(Rescues, ThoseThatQueueDoNotEachWaitForTheListInTurn) {
  Orphaned cluster;
  cluster.kill_disk(kB);
  cluster.start_disk(kB);
  cluster.wait(5s);
  cluster.kill_disk(kA);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(10s);
  const Ask rescue{.lease = "vm", .if_lost = cluster.lost.generation};
  cluster.ask(kRival, rescue);
  const Story::Call& second = cluster.ask(kRival, rescue);
  cluster.wait(15s);
  ASSERT_TRUE(second.result);
  EXPECT_THAT(second.result->reason, HasSubstr("the list of lost leases"));
}

// Keeps a watch open on one host.
class EstateWatcher {
 public:
  EstateWatcher(LostStage& cluster, HostNumber host) : task_(follow(cluster.node(host).lost())) {
    cluster.world.boot(host)->daemon().process().run([this] { task_.start(); });
  }

  const std::vector<Estate>& estates() const { return last_.estates; }

 private:
  Task<> follow(LostCalls& calls) {
    for (;;) last_ = (co_await calls.await_change(last_.token)).value();
  }

  Estates last_;
  Task<> task_;
};

TEST(Estates, EveryWatcherHearsOfADeathBeforeItsLeasesCanMove) {
  LostStage cluster({.hosts = 60});
  cluster.run_guest(kHolder, "vm", "xml");
  std::deque<EstateWatcher> watchers;
  for (HostNumber host = 2; host < 60; ++host) watchers.emplace_back(cluster, host);
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  ASSERT_THAT(cluster.acquire(kRival, "vm", kFailover), granted());
  for (const EstateWatcher& watcher : watchers) ASSERT_THAT(watcher.estates(), SizeIs(1));
  cluster.wait(3s);
  for (const EstateWatcher& watcher : watchers) ASSERT_THAT(watcher.estates(), IsEmpty());
}

// R427.
TEST(Estates, TellOfARescuerThatDiedBeforeItCouldCount) {
  // On some draws, other news changes the token too.
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Orphaned cluster(seed);
    const EstateWatcher watcher(cluster, kWitness);
    const Story::Call& rescue = cluster.start_rescue(kRival, cluster.lost);
    ASSERT_TRUE(cluster.world.run_until([&] { return rescue.granted(); }, 1min, 1ms));
    cluster.kill_host(kRival);
    cluster.wait(1s);
    ASSERT_THAT(cluster.names(kWitness), IsEmpty());
    uint64_t token = 0;
    while (cluster.names(kWitness).empty()) {
      token = watcher.estates().empty() ? 0 : watcher.estates().at(0).token;
      cluster.wait(100ms);
    }
    cluster.wait(2s);
    EXPECT_NE(watcher.estates().at(0).token, token);
  }
}

TEST(Estates, OneComesBackIfItsRescueFailsOrItsRescuerDies) {
  Orphaned cluster;
  const EstateWatcher watcher(cluster, kWitness);
  cluster.wait(1s);
  const Estate first = watcher.estates().at(0);
  EXPECT_EQ(first, Estate(cluster.lost.estate, 1, 1, first.token, cluster.lost.host_name));
  std::set<uint64_t> tokens{first.token};
  for (const bool dies : {false, true}) {
    ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
    cluster.wait(3s);
    EXPECT_THAT(watcher.estates(), IsEmpty());
    dies ? cluster.bury(kRival) : void(cluster.release(kRival, "vm"));
    cluster.wait(1s);
    EXPECT_TRUE(tokens.insert(watcher.estates().at(0).token).second);
  }
}

}  // namespace
}  // namespace tenure::sim
