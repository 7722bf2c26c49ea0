// Waiters take turns at a lease that keeps changing hands.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr Duration kHold = 200ms;
constexpr HostNumber kLatecomer = 2;

// Hosts 0 and 1 ask again as soon as they are granted, so each queues as it releases.
struct Queues : testing::Test {
  void start(uint64_t seed) {
    stage.emplace(sim::Setup{.seed = seed});
    calls = {};
    flow_for(2 * kHold);
  }

  // Returns the number of grants to those two hosts.
  int flow_for(Duration length, const Story::Call* until = nullptr) {
    int grants = 0;
    const auto flow = [&] {
      for (const HostNumber host : {0, 1}) {
        if (calls[host] != nullptr && !calls[host]->granted()) continue;
        if (calls[host] != nullptr) ++grants, releases_at = calls[host]->returned + kHold;
        calls[host] = &ask(host);
      }
      return until != nullptr && until->granted();
    };
    stage->world.run_until(flow, length, 1ms);
    return grants;
  }

  const Story::Call& ask(HostNumber host) {
    return stage->ask(host, {.lease = "vm", .wait = 1min, .hold = kHold});
  }

  std::optional<Stage> stage;
  std::array<const Story::Call*, 2> calls{};
  Instant releases_at{};
};

// The host that releases may not have seen the latecomer, and then both queue behind the third.
// The latecomer naps at each release, so it loses every race.
TEST_F(Queues, AWaiterIsNotOvertakenForLong) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    start(seed);
    flow_for(seed * kHold / 20);
    const Story::Call& latecomer = ask(kLatecomer);
    int grants = 0;
    while (!latecomer.result) {
      grants += flow_for(releases_at - stage->now(), &latecomer);
      stage->freeze(kLatecomer, Part::kDaemon, 30ms);
      grants += flow_for(kHold / 2, &latecomer);
    }
    EXPECT_TRUE(latecomer.granted());
    // Those who ask within a second after it may go first, and two had asked before it.
    EXPECT_LE(grants, 1s / kHold + 2);
  }
}

TEST_F(Queues, AWaiterThatHasDiedHoldsUpEachTurnOnlyBriefly) {
  int staged = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    start(seed);
    const Story::Call& latecomer = ask(kLatecomer);
    flow_for(20ms);
    if (latecomer.granted()) continue;  // It would die as the holder.
    ++staged;
    stage->kill_host(kLatecomer);
    flow_for(5s);
    EXPECT_GE(flow_for(20 * kHold), 10);
  }
  EXPECT_GE(staged, 5);
}

// The other host passes both of them as idle.
TEST_F(Queues, AWaiterBehindOneThatHasDiedIsNotStarved) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    start(seed);
    const Story::Call& latecomer = ask(kLatecomer);
    flow_for(20ms);
    if (latecomer.granted()) continue;
    stage->kill_host(kLatecomer);
    flow_for(5s);
    const auto waiting = calls;
    flow_for(2500ms);  // Deferences of 2 and 4 s, and a few turns.
    for (const Story::Call* call : waiting) EXPECT_TRUE(call->granted());
  }
}

// It then naps at each release, so it loses every race.
TEST_F(Queues, AWaiterThatWasPassedAsIdleStillGetsItsTurn) {
  stage.emplace();
  ASSERT_THAT(stage->await(ask(0)), granted());
  const Story::Call& sleeper = ask(kLatecomer);
  stage->wait(20ms);
  stage->freeze(kLatecomer, Part::kDaemon, 2500ms);
  const Instant wakes = stage->now() + 2500ms;
  while (stage->now() < wakes - 2 * kHold) ASSERT_THAT(stage->await(ask(0)), granted());
  for (int turn = 0; turn < 6 && !sleeper.result; ++turn) {
    const Story::Call& next = ask(0);
    stage->wait(kHold - 5ms);
    if (stage->now() > wakes) stage->freeze(kLatecomer, Part::kDaemon, 30ms);
    stage->await(next);
  }
  EXPECT_TRUE(sleeper.granted());
}

// Here the dead waiter is always the one just ahead.
TEST_F(Queues, AWaiterThatHasDiedIsDeferredToOnlyOnce) {
  stage.emplace();
  ASSERT_THAT(stage->await(ask(0)), granted());
  const Story::Call& latecomer = ask(kLatecomer);
  stage->wait(kHold / 2);
  ASSERT_FALSE(latecomer.result);
  stage->kill_host(kLatecomer);
  ASSERT_THAT(stage->await(ask(1)), granted());

  const Instant began = stage->now();
  for (int turn = 0; turn < 5; ++turn) ASSERT_THAT(stage->await(ask(1)), granted());
  EXPECT_LT(stage->now() - began, 5 * 2 * kHold);
}

// The dead one is halfway up the line of the third, whose own deference ends 1.5 s too late.
TEST_F(Queues, ADeadWaiterHoldsUpOnlyTheOneBehindIt) {
  stage.emplace(sim::Setup{.hosts = 100});
  ASSERT_THAT(stage->acquire(0, "vm"), granted());
  const Story::Call& dead = ask(1);
  stage->wait(20ms);
  ASSERT_FALSE(dead.result);
  stage->kill_host(1);
  const Story::Call& second = ask(2);
  stage->wait(1500ms);
  const Story::Call& third = ask(3);
  stage->wait(20ms);
  stage->release(0, "vm");

  ASSERT_THAT(stage->await(third), granted());
  ASSERT_TRUE(second.granted());
  EXPECT_LT(third.returned - second.returned, kHold + 500ms);
}

// What the disks serve from now on.
class Load {
 public:
  explicit Load(Stage& cluster) : cluster_(cluster) { take(); }

  judge::IoRecord take() {
    judge::IoRecord sum;
    for (const DiskNumber disk : {kA, kB, kC}) {
      const judge::IoRecord io = cluster_.world.array(disk).take_io();
      sum.reads += io.reads;
      sum.read_bytes += io.read_bytes;
    }
    return sum;
  }

 private:
  Stage& cluster_;
};

// The first so many hosts ask at once. Returns when all have had their turns.
void race(Stage& cluster, uint32_t racers, const std::string& lease, Duration hold) {
  std::vector<const Story::Call*> calls(racers);
  for (HostNumber host = 0; host < racers; ++host)
    calls[host] = &cluster.ask(host, {.lease = lease, .wait = 1min, .hold = hold});
  for (const Story::Call* call : calls) EXPECT_THAT(cluster.await(*call), granted());
  cluster.wait(2 * hold);
}

// One ballot reads three. It would be nearly six if each began with a ballot.
TEST(QueueCosts, ACrowdReadsFourTablesForEachGrant) {
  constexpr uint32_t kRacers = 10;
  constexpr int kRaces = 10;
  Stage cluster({.hosts = 200, .grouping = kNoCache});
  cluster.wait(5s);
  race(cluster, kRacers, "first", 1ms);
  Load load(cluster);
  for (int lease = 0; lease < kRaces; ++lease) race(cluster, kRacers, std::to_string(lease), 1ms);
  const double table = cluster.layout().table().count * kSectorBytes;
  EXPECT_LT(load.take().read_bytes / table / (kRaces * kRacers), 4.5);
}

TEST(QueueCosts, AHostThatMeetsNoMoreRivalsClaimsAtOnceAgain) {
  Stage cluster;
  race(cluster, 3, "first", 10ms);
  race(cluster, 3, "second", 10ms);
  race(cluster, 1, "third", 10ms);
  const Instant asked = cluster.now();
  const Story::Call& call = cluster.ask(0, "fourth", 1min);
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LT(call.returned - asked, 2ms) << "a write and a read";
}

// Each finds its place by reading the 39 others' areas, and then waits 20 turns on average.
TEST(QueueCosts, ALongWaitCostsLittleMoreThanAShortOne) {
  constexpr uint32_t kRacers = 40;
  constexpr Duration kBriefly = 50ms;
  Stage cluster({.hosts = kRacers});
  cluster.wait(5s);
  race(cluster, kRacers, "first", 1ms);
  Load load(cluster);
  const Instant began = cluster.now();
  race(cluster, kRacers, "vm", kBriefly);
  EXPECT_LT(load.take().reads / kRacers, 100);
  EXPECT_LT(cluster.now() - began, kRacers * (kBriefly + 20ms));
}

// The hosts ask more quickly than the lease changes hands, so the last finds about 40 ahead of it.
TEST(QueueCosts, APlaceInALongLineCostsFewReads) {
  constexpr HostNumber kLast = 59;
  Stage cluster({.hosts = kLast + 1, .grouping = kNoCache});
  cluster.wait(5s);
  const Instant began = cluster.now();
  int reads = 0;
  std::vector<const Story::Call*> calls;
  for (HostNumber host = 0; host <= kLast; ++host) {
    for (uint32_t nth = 1; host == kLast && nth <= 100; ++nth)
      cluster.when(kLast, Moment::kReadSent, [&](auto) { ++reads; }, nth);
    calls.push_back(&cluster.ask(host, {.lease = "vm", .wait = 1min, .hold = kHold}));
    cluster.wait(kHold / 3);
  }
  EXPECT_LT(reads, 20);

  for (const Story::Call* call : calls) ASSERT_THAT(cluster.await(*call), granted());
  EXPECT_LT(cluster.now() - began, (kLast + 1) * (kHold + 25ms));
}

// Its record has changed at every poll, as it keeps taking other leases.
TEST(QueueCosts, AWaiterSeldomReadsTheAreaOfABusyHostAhead) {
  constexpr HostNumber kBusy = 1;
  constexpr HostNumber kBehind = 2;
  Stage cluster({.timers = kRareRenewals});
  cluster.wait(1min);  // For the first sweep of the wills.
  // The line goes by generation clocks, and a joiner's lags until a ballot has set it.
  for (const HostNumber host : {0U, kBusy, kBehind})
    ASSERT_THAT(cluster.acquire(host, fmt::format("own-{}", host)), granted());
  // Its first renewal reads its whole ring back.
  cluster.wait_for_renewal(kBehind);
  ASSERT_THAT(cluster.acquire(0, "vm"), granted());
  cluster.ask(kBusy, "vm", 1min);
  cluster.wait(20ms);
  cluster.ask(kBehind, "vm", 1min);
  cluster.wait(20ms);

  int reads = 0;
  for (uint32_t nth = 1; nth <= 1000; ++nth)
    cluster.when(kBehind, Moment::kReadSent, [&](auto) { ++reads; }, nth);
  for (int lease = 0; lease < 200; ++lease) {
    cluster.ask(kBusy, std::to_string(lease));
    cluster.wait(5ms);
  }
  EXPECT_LT(reads, 80);
}

// Reads of the table wait long, while polls and pulses are answered at once.
TEST(QueueCosts, ArraysThatServeSmallRequestsFirstAreNotTakenForSilent) {
  constexpr uint32_t kHosts = 100;
  Stage cluster({.hosts = kHosts, .queue = disk::QueuePolicy::kTwoLane, .grouping = kNoCache});
  cluster.wait(5s);
  cluster.slow({kA, kB, kC}, {.iops = 6000, .mib_s = 16}, kForGood);
  Load load(cluster);
  std::vector<const Story::Call*> calls;
  for (uint32_t turn = 0; turn < 1200; ++turn) {
    const std::string lease = std::to_string(turn / 10 % 40);
    calls.push_back(&cluster.ask(turn * 37 % 97, {.lease = lease, .wait = 1min, .hold = 10ms}));
    if (turn % 10 == 9) cluster.wait(60ms);
  }
  for (const Story::Call* call : calls) ASSERT_THAT(cluster.await(*call), granted());
  EXPECT_LT(load.take().reads / calls.size(), 62);
}

// The larger crowd is more than a waiter reads.
TEST(QueueCosts, QuickTurnsAreNotSleptThrough) {
  for (const uint32_t racers : {40, 120}) {
    Stage cluster({.hosts = racers});
    cluster.wait(5s);
    race(cluster, racers, "first", 100us);
    const Instant began = cluster.now();
    race(cluster, racers, "vm", 100us);
    EXPECT_LT(to_seconds(cluster.now() - began) / racers, 0.0065) << racers;
  }
}

}  // namespace
}  // namespace tenure::sim
