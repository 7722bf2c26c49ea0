// What `tenure fence --certain` may and must answer.

#include "protocol/node_lease.h"
#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::AnyOf;

constexpr HostNumber kNode = kHolder;
constexpr HostNumber kFencer = kWitness;
constexpr HostNumber kSpare = 3;
const std::string kName = "node";
const std::string kLease = node_lease_of(kName);
const std::string kCertain = "certain";

struct Fleet : LostStage {
  using Answer = std::shared_ptr<std::optional<Result<>>>;

  explicit Fleet(Setup setup = {.hosts = 4}) : LostStage(setup) {
    boot(kNode);
    wait(1min);
  }

  void boot(HostNumber host, std::optional<HostId> id = {}) {
    reboot(host, {.name = kName, .host_id = id, .follows_cordons = true});
    EXPECT_TRUE(joins(host));
  }
  static Ask as_a_node(Duration wait = 2min) {
    return {.lease = kLease,
            .wait = wait,
            .write_every = 500ms,
            .names_disk = false,
            .value = std::string(kOnATrialWatchdog)};
  }
  // As `tenure node` does.
  void enlist(HostNumber host = kNode) {
    ASSERT_THAT(await(ask(host, as_a_node())), granted());
    EXPECT_TRUE(finish<void>(start<void>(
        host, [](LostCalls& calls, auto done) { calls.mark(kLease, 0, Defined::kNone, done); })));
  }
  void leave(HostNumber host) {
    world.boot(host)->stop();
    EXPECT_TRUE(world.run_until([&] { return !up(host); }, 2min));
  }

  Answer begin(HostNumber by = kFencer, bool gives_order = true, const std::string& name = kName) {
    const auto answer = std::make_shared<std::optional<Result<>>>();
    clients(by).fence_for_certain(name, gives_order, [answer](Result<> done) { *answer = done; });
    return answer;
  }
  std::string outcome(const Answer& answer) {
    if (!world.run_until([&] { return answer->has_value(); }, 10min)) return "no answer";
    return **answer ? kCertain : (*answer)->error();
  }
  std::string fence(HostNumber by = kFencer) { return outcome(begin(by)); }
};

TEST(CertainFences, ResetAHostThatRuns) {
  Fleet fleet({.hosts = 4, .hostility = kHostile});
  fleet.enlist();
  const Instant began = fleet.now();
  EXPECT_EQ(fleet.fence(), kCertain);
  ASSERT_TRUE(fleet.reset_at(kNode));
  EXPECT_GE(fleet.now(), *fleet.reset_at(kNode) + kDefaultTimers.drain);
  EXPECT_LE(fleet.now(), began + 10s);
}

// F907. Its clock is slow, so its peers keep setting its generation clock forward.
TEST(CertainFences, KnowTheHolderThoughItsClockHasBeenSetForward) {
  Fleet fleet;
  fleet.leave(kNode);
  fleet.reboot(kNode, {.name = kName, .clock_rate = 0.9991, .follows_cordons = true});
  ASSERT_TRUE(fleet.joins(kNode));
  fleet.enlist();
  fleet.wait(30min);
  EXPECT_EQ(fleet.fence(), kCertain);
}

TEST(CertainFences, WaitOutAHostThatCannotObey) {
  const std::vector<std::function<void(Fleet&)>> faults{
      [](Fleet& fleet) { fleet.kill_host(kNode); },
      [](Fleet& fleet) { fleet.freeze(kNode, Part::kWholeHost, kForGood); },
      [](Fleet& fleet) { fleet.kill_daemon(kNode, std::nullopt); },
      [](Fleet& fleet) { fleet.hide(kNode, {kA, kB, kC}); }};
  for (const auto& fault : faults) {
    Fleet fleet({.hosts = 4, .hostility = kHostile});
    fleet.enlist();
    fault(fleet);
    const Instant began = fleet.now();
    EXPECT_EQ(fleet.fence(), kCertain);
    EXPECT_FALSE(fleet.up(kNode));
    EXPECT_LE(fleet.now(), began + kFailover + 1s);
  }
}

TEST(CertainFences, OrderAHostAgainThatWasFrozenForTheFirstOrder) {
  Fleet fleet;
  fleet.enlist();
  fleet.freeze(kNode, Part::kDaemon, 18s);
  EXPECT_EQ(fleet.fence(), kCertain);
  EXPECT_TRUE(fleet.reset_at(kNode));
}

TEST(CertainFences, SucceedAgainAndForManyAtOnce) {
  Fleet fleet;
  fleet.enlist();
  const std::vector answers{fleet.begin(), fleet.begin(), fleet.begin(kRival)};
  for (const auto& answer : answers) EXPECT_EQ(fleet.outcome(answer), kCertain);
  fleet.wait(1h);
  const Instant began = fleet.now();
  EXPECT_EQ(fleet.outcome(fleet.begin(kSpare, false)), kCertain);
  EXPECT_LE(fleet.now(), began + 100ms);
}

TEST(CertainFences, ResetNothingIfTheyOnlyAsk) {
  Fleet fleet;
  fleet.enlist();
  EXPECT_THAT(fleet.outcome(fleet.begin(kFencer, false)), HasSubstr("has not been found dead"));
  fleet.wait(1min);
  EXPECT_EQ(fleet.resets(), 0);
}

TEST(CertainFences, RefuseAHostThatNeverHadItsLease) {
  Fleet fleet;
  EXPECT_THAT(fleet.outcome(fleet.begin(kFencer, true, "nodee")), HasSubstr("is not known"));
  EXPECT_THAT(fleet.fence(), HasSubstr("runs without its node lease"));
  EXPECT_THAT(fleet.fence(kNode), HasSubstr("this host's name"));
  fleet.wait(1min);
  EXPECT_EQ(fleet.resets(), 0);
  fleet.bury(kNode);
  EXPECT_THAT(fleet.fence(), HasSubstr("stopped renewing without its node lease"));
}

// What its manager started may be running still, and its ID soon goes to another host.
TEST(CertainFences, RefuseAHostThatHasLeft) {
  Fleet fleet;
  fleet.enlist();
  ASSERT_EQ(fleet.fence(), kCertain);
  fleet.boot(kNode);
  fleet.enlist();
  const HostId id = *fleet.id_of(kNode);
  fleet.leave(kNode);
  EXPECT_THAT(fleet.fence(), HasSubstr("has left"));
  fleet.reboot(kSpare, {.host_id = id});
  ASSERT_TRUE(fleet.joins(kSpare));
  EXPECT_NE(fleet.fence(), kCertain);
}

// Without its release, the disks would look as they do after a reset.
TEST(CertainFences, LetNoHostLeaveUnseen) {
  for (const bool crashes : {false, true}) {
    Fleet fleet;
    fleet.enlist();
    fleet.world.context().ordered_to_reset.insert(kName);
    fleet.hide(kNode, {kA, kB, kC});
    fleet.clients(kNode).release(kLease);
    fleet.wait(10s);
    if (crashes) fleet.kill_daemon(kNode, 10ms);
    fleet.wait(1s);
    fleet.world.boot(kNode)->stop();
    EXPECT_EQ(fleet.fence(), kCertain);
    EXPECT_TRUE(fleet.reset_at(kNode));
  }
}

// The same for one that can write all but its will, and whose holder's writes have ended.
TEST(CertainFences, LetNoHostLeaveWhileItsWillListsTheLease) {
  for (const bool crashes : {false, true}) {
    Fleet fleet;
    Ask idle = Fleet::as_a_node();
    idle.write_every.reset();
    ASSERT_THAT(fleet.await(fleet.ask(kNode, idle)), granted());
    fleet.wait(5s);
    fleet.hold_up(kNode, fleet.full_layout(kNode).wills());
    fleet.clients(kNode).release(kLease);
    fleet.wait(1s);
    if (crashes) fleet.kill_daemon(kNode, 10ms);
    fleet.wait(1s);
    fleet.world.boot(kNode)->stop();
    fleet.wait(2min);
    EXPECT_TRUE(fleet.up(kNode));
    fleet.let_go(kNode);
    ASSERT_TRUE(fleet.world.run_until([&] { return !fleet.up(kNode); }, 2min));
    EXPECT_THAT(fleet.fence(), HasSubstr("has left"));
  }
}

TEST(CertainFences, OutlastTheReuseOfTheId) {
  Fleet fleet;
  fleet.enlist();
  const HostId id = *fleet.id_of(kNode);
  fleet.bury(kNode);
  fleet.reboot(kSpare, {.host_id = id});
  ASSERT_TRUE(fleet.joins(kSpare));
  EXPECT_EQ(fleet.fence(), kCertain);
  EXPECT_EQ(fleet.fence(kSpare), kCertain);
  fleet.wait(1min);
  EXPECT_EQ(fleet.resets(), 0);
}

TEST(CertainFences, RefuseAHostThatHasBootedAgainWithoutItsLease) {
  for (const bool same_id : {false, true}) {
    for (const bool leaves : {false, true}) {
      Fleet fleet;
      fleet.enlist();
      const std::optional<HostId> id = fleet.id_of(kNode);
      fleet.bury(kNode);
      fleet.boot(kNode, same_id ? id : fleet.unused_id());
      EXPECT_THAT(fleet.fence(), HasSubstr("has joined as ID"));
      leaves ? fleet.leave(kNode) : fleet.bury(kNode);
      EXPECT_THAT(fleet.fence(), HasSubstr("has since run as ID"));
    }
  }
}

// It loses power as the command begins, and is back before its old verdict.
TEST(CertainFences, NeitherCountNorResetALaterBoot) {
  Fleet fleet;
  fleet.enlist();
  fleet.kill_host(kNode);
  const auto answer = fleet.begin();
  fleet.wait(10s);
  fleet.boot(kNode);
  fleet.enlist();
  EXPECT_THAT(fleet.outcome(answer), AnyOf(HasSubstr("booted again"), HasSubstr("has joined as")));
  fleet.wait(1min);
  EXPECT_EQ(fleet.resets(), 0);
  EXPECT_EQ(fleet.fence(), kCertain);
}

// S902. The command begins after the verdict, and the next boot wins the lease as the drain ends.
TEST(CertainFences, ResetNoBootThatJoinedWhileTheyWaitedForADrain) {
  std::set<bool> won;
  for (Duration more = 2s; more < 16s; more += 1700ms) {
    Fleet fleet;
    fleet.enlist();
    fleet.stall({kC}, kFailover + 10s + more, Traffic::kWrites);
    fleet.bury(kNode);
    const auto answer = fleet.begin();
    fleet.boot(kNode);
    fleet.enlist();
    const std::string said = fleet.outcome(answer);
    EXPECT_THAT(said, AnyOf(HasSubstr("booted again"), HasSubstr("has joined as")));
    won.insert(said.find("booted again") != std::string::npos);
    fleet.wait(1min);
    EXPECT_EQ(fleet.resets(), 0);
  }
  EXPECT_TRUE(won.contains(true));
}

TEST(CertainFences, ResetNeitherOfTwoHostsOfOneName) {
  Fleet fleet;
  fleet.enlist();
  fleet.boot(kSpare);
  EXPECT_THAT(fleet.await(fleet.ask(kSpare, Fleet::as_a_node(0s))), busy());
  EXPECT_THAT(fleet.fence(), HasSubstr("another host's name"));
  fleet.wait(1min);
  EXPECT_EQ(fleet.resets(), 0);
  fleet.bury(kNode);
  EXPECT_THAT(fleet.fence(), HasSubstr("another host's name"));
}

TEST(CertainFences, WaitForAnArrayThatIsDownOrHoldsWrites) {
  for (const bool is_down : {false, true}) {
    Fleet fleet({.hosts = 4, .hostility = kHostile});
    fleet.enlist();
    is_down ? fleet.kill_disk(kC) : fleet.stall({kC}, 4min, Traffic::kWrites);
    fleet.wait(10s);
    EXPECT_THAT(fleet.fence(), AllOf(HasSubstr("not certain"), HasSubstr("disk 2")));
    if (is_down) fleet.start_disk(kC);
    fleet.wait(4min);
    EXPECT_EQ(fleet.fence(), kCertain);
  }
}

TEST(CertainFences, DoWithoutAnArrayThatIsGone) {
  Fleet fleet;
  fleet.enlist();
  fleet.kill_disk(kC);
  fleet.wait(2min);
  ASSERT_TRUE(fleet.declare_gone(kFencer, kC));
  EXPECT_EQ(fleet.fence(), kCertain);
}

// The copy is from when the lease was lost. The host has since come back, and runs or has left.
TEST(CertainFences, AreNotMisledByARestoredDisk) {
  for (const bool leaves : {false, true}) {
    for (const DiskNumber lacked : {kA, kB, kC}) {
      Fleet fleet;
      fleet.enlist();
      fleet.bury(kNode);
      const Storage old = fleet.contents(kB);
      fleet.boot(kNode);
      fleet.enlist();
      if (leaves) fleet.leave(kNode);
      fleet.wait(10s);
      fleet.hide(kFencer, {lacked}, 2min);
      fleet.swap_disk(kB, old);
      for (const Instant end = fleet.now() + 3min; fleet.now() < end; fleet.wait(3s))
        EXPECT_NE(fleet.outcome(fleet.begin(kFencer, false)), kCertain);
    }
  }
}

TEST(CertainFences, OutlastAFencerThatDiesOrFreezesAtAnyStep) {
  for (const Point point : every_step(5)) {
    for (const int fault : {0, 1, 2}) {
      Fleet fleet;
      fleet.enlist();
      fleet.bury(kNode);
      fleet.begin();
      fleet.upon(kFencer, point, [&] {
        if (fault == 0) fleet.kill_host(kFencer);
        if (fault == 1) fleet.kill_daemon(kFencer, 1s);
        if (fault == 2) fleet.freeze(kFencer, Part::kWholeHost, 9s);
      });
      EXPECT_EQ(fleet.fence(kRival), kCertain) << point;
      fleet.boot(kNode);
      fleet.enlist();
    }
  }
}

TEST(CertainFences, GiveNoOrderOnceTheyAreInterrupted) {
  Fleet fleet;
  fleet.enlist();
  fleet.freeze(kNode, Part::kDaemon, 18s);
  const auto answer = fleet.begin();
  fleet.wait(2s);
  fleet.clients(kFencer).interrupt_commands();
  EXPECT_THAT(fleet.outcome(answer), HasSubstr("interrupted"));
  fleet.wait(1min);
  EXPECT_EQ(fleet.resets(), 0);
}

TEST(NodeLeases, AreOnlyForRootOnTheirOwnHostWithAWatchdogAndEveryDisk) {
  Fleet fleet;
  const auto refused = [&](HostNumber host, const std::function<void(Ask&)>& change) {
    Ask ask = Fleet::as_a_node(0s);
    change(ask);
    return fleet.await(fleet.ask(host, ask)).reason;
  };
  EXPECT_THAT(refused(kRival, [](Ask&) {}), HasSubstr("this host's node lease is"));
  EXPECT_THAT(refused(kNode, [](Ask& ask) { ask.value.clear(); }), HasSubstr("stand-in"));

  std::string reason;
  fleet.world.boot(kNode)->daemon().process().after({}, [&] {
    fleet.node(kNode).acquire({.lease = kLease, .shared = true, .user = 1000},
                              [&](const AcquireResult& result) { reason = result.reason; });
  });
  fleet.wait(1s);
  EXPECT_THAT(reason, HasSubstr("as root"));

  // K793. Its caller's list of disks may be out of date.
  EXPECT_EQ(refused(kNode, [](Ask& ask) { ask.names_disk = true; }), "");
  fleet.wait(1s);
  EXPECT_EQ(fleet.view(kWitness, {kLease}).leases.at(0).image_disks, first_places(3));
}

// K794.
TEST(NodeLeases, AreListedThoughTheWillIsFull) {
  Fleet fleet;
  for (const HostNumber host : fleet.world.all_hosts()) fleet.leave(host);
  ASSERT_TRUE(Maintainer(fleet.world, kFencer, {.will_sectors = 256}).await());
  fleet.world.start(kFencer);
  fleet.world.start(kNode, {.name = kName, .follows_cordons = true});
  ASSERT_TRUE(fleet.joins(kFencer) && fleet.joins(kNode));
  const uint32_t too_many = 300;
  for (uint32_t number = 0; number < too_many; ++number)
    fleet.ask(kNode, std::to_string(number), 1min);
  fleet.wait(1min);
  fleet.enlist();
  EXPECT_EQ(fleet.fence(), kCertain);
  EXPECT_LT(fleet.list(kFencer).size(), too_many);
}

// K743.
TEST(CertainFences, TakeNoRestoredListingForProof) {
  Fleet fleet;
  fleet.enlist();
  fleet.wait(5s);
  const std::vector backup{fleet.contents(kA), fleet.contents(kB), fleet.contents(kC)};
  fleet.release(kNode, kLease);
  for (const HostNumber host : fleet.world.all_hosts()) fleet.leave(host);
  for (const DiskNumber disk : fleet.world.all_disks()) fleet.contents(disk) = backup[disk];
  ASSERT_TRUE(Maintainer(fleet.world, kFencer, {.keep_lost = true}).await());
  fleet.world.start(kFencer);
  ASSERT_TRUE(fleet.joins(kFencer));
  EXPECT_THAT(fleet.fence(), HasSubstr("since the last maintenance"));

  fleet.world.start(kNode, {.name = kName, .follows_cordons = true});
  ASSERT_TRUE(fleet.joins(kNode));
  fleet.enlist();
  EXPECT_EQ(fleet.fence(), kCertain);
}

// K803.
TEST(CertainFences, OfEachOtherResetOnlyOneHost) {
  for (const Duration gap : {0ms, 5ms, 300ms, 1000ms, 2000ms, 3000ms}) {
    Fleet fleet({.hosts = 3});
    const std::string other = fleet.world.boot(kFencer)->options().name;
    fleet.enlist();
    Ask others_lease = Fleet::as_a_node();
    others_lease.lease = node_lease_of(other);
    ASSERT_THAT(fleet.await(fleet.ask(kFencer, others_lease)), granted());
    fleet.wait(5s);
    fleet.begin();
    fleet.wait(gap);
    fleet.begin(kNode, true, other);
    fleet.wait(2min);
    EXPECT_EQ(fleet.resets(), 1) << gap.count();
  }
}

// A node dies, leaves and boots at random, amid faults of the disks and the fencers. Its manager
// runs from each grant until that boot is reset or loses power, whatever becomes of its daemon.
class Chaos : Fleet {
 public:
  explicit Chaos(uint64_t seed) : Fleet({.seed = seed, .hosts = 4, .hostility = kHostile}) {
    for (const HostNumber host : world.all_hosts())
      world.context().ordered_to_reset.insert(world.boot(host)->options().name);
  }

  // Returns how many fences succeeded.
  int play() {
    for (int turn = 0; turn < 40; ++turn) {
      act();
      const auto watch = [this] { return look(), false; };
      world.run_until(watch, draw(2) == 0 ? 100ms * draw(30) : 1s * draw(45), 5ms);
    }
    return successes_;
  }

 private:
  struct Open {
    Answer answer;
    bool was_down = false;
  };

  int draw(int bound) { return static_cast<int>(world.context().random.next() % bound); }

  void look() {
    if (request_ != nullptr && request_->granted()) runs_ = true;
    if (!up(kNode)) request_ = nullptr;
    if (!up(kNode) && world.boots(kNode).back().reset_at()) runs_ = false;
    for (Open& open : open_) open.was_down |= !runs_;
    std::erase_if(open_, [this](const Open& open) {
      if (!open.answer->has_value()) return false;
      successes_ += (*open.answer)->has_value();
      EXPECT_TRUE(open.was_down || !**open.answer) << "seed " << world.setup().seed;
      return true;
    });
  }

  void act() {
    const HostNumber other = 1 + draw(3);
    const DiskNumber disk = draw(3);
    const Duration length = 1s * (1 + draw(50));
    const bool may_ask = up(kNode) && !clients(kNode).shutting_down();
    const int choice = draw(12);
    if (!up(other)) world.start(other, {});
    if (choice < 3) {
      open_.push_back({begin(other, choice != 0)});
    } else if (choice < 6) {
      if (!up(kNode)) {
        runs_ = false;
        world.start(kNode, {.name = kName});
      }
      if (request_ == nullptr && !clients(kNode).shutting_down())
        request_ = &ask(kNode, as_a_node(10min));
    } else if (choice == 6 && up(kNode)) {
      kill_host(kNode);
      request_ = nullptr;
      runs_ = false;
    } else if (choice == 7 && may_ask) {
      if (draw(2) == 0) hide(kNode, {kA, kB, kC}, length);
      world.boot(kNode)->stop();
    } else if (choice == 8) {
      kill_daemon(draw(2) == 0 ? kNode : other, 1s);
    } else if (choice == 9) {
      freeze(draw(2) == 0 ? kNode : other, Part::kWholeHost, length);
    } else if (choice == 10) {
      hide(draw(2) == 0 ? kNode : other, {disk}, length);
    } else if (choice == 11) {
      draw(2) == 0 ? stall({disk}, length) : kill_host(other);
    }
    look();
  }

  const Call* request_ = nullptr;
  bool runs_ = false;
  std::vector<Open> open_;
  int successes_ = 0;
};

TEST(CertainFences, SucceedOnlyIfTheManagerWasDownInRandomRuns) {
  int successes = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) successes += Chaos(seed).play();
  EXPECT_GE(successes, 20);
}

}  // namespace
}  // namespace tenure::sim
