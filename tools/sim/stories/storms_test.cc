// The whole fleet waits for a dead host's leases. The losers must leave the disks to the winners,
// and then watch those cheaply.

#include "protocol/layout/entry.h"
#include "protocol/layout/notices.h"
#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

TEST(Storm, OnNarrowDisksTheWinnersDoNotWaitForTheLosers) {
  Storm storm({.hosts = 150}, 150);
  const Calls calls = storm.race(1, 150);
  storm.wait(10s);
  storm.slow({kA, kB, kC}, {.iops = 900, .mib_s = 18}, kForGood);

  EXPECT_LT(storm.fail_over(kHolder, calls, 150), kFailover + 3s);
  EXPECT_EQ(storm.resets(), 0);
}

// It should take as little as with no cache: see R955.
TEST(Storm, NorDoTheyWithACache) { expect_a_failover_with_a_cache(kFailover + 6s); }

// Each block of IDs has its own judges, and each death falls due at its own time.
TEST(Storm, OneHostChecksTheDrainForManyDeaths) {
  constexpr HostNumber kDead = 20;
  Stage stage({.hosts = 70});
  for (HostNumber host = 0; host < kDead; ++host) stage.acquire(host, std::to_string(host));
  stage.wait(45s);
  Calls calls;
  for (HostNumber host = 0; host < kDead; ++host) {
    stage.kill_host(host);
    calls.push_back(&stage.ask(kDead, std::to_string(host), kLongWait));
  }
  stage.wait(kFailover - 5s);
  stage.world.array(kA).take_io();
  stage.wait(5s);

  EXPECT_TRUE(std::ranges::all_of(calls, &Story::Call::granted));
  EXPECT_LT(stage.world.array(kA).take_io().writes, 2000);
}

// Returns whether some waiter claimed its leases in one batch.
bool batches_after_many_deaths(HostNumber waiters) {
  constexpr HostNumber kHosts = 80;
  Storm storm({.hosts = kHosts, .grouping = kTinyGroups}, 40);
  storm.wait(45s);
  const Calls calls = storm.race(1, 1 + waiters);
  // Five die in each half of the IDs, as a waiter watches only one.
  Hosts idle = storm.world.all_hosts();
  idle.erase(idle.begin(), idle.begin() + 1 + waiters);
  std::ranges::sort(idle, {}, [&](HostNumber host) { return storm.id_of(host); });
  idle.erase(idle.begin() + 5, idle.end() - 5);
  for (const HostNumber host : idle) storm.kill_host(host);
  EXPECT_LT(storm.fail_over(kHolder, calls, 40), kFailover + 2s);
  return storm.reached("front: claimed in one batch");
}

TEST(ManyDeaths, HaveALoneStandbyClaimInOneBatch) { EXPECT_TRUE(batches_after_many_deaths(1)); }

TEST(ManyDeaths, LeaveRacersTheirTurns) { EXPECT_FALSE(batches_after_many_deaths(69)); }

TEST(Storm, ItsLosersAreRefusedWithFewReads) {
  Storm storm({.hosts = 100}, 100);
  const Instant ends = storm.now() + 70s;
  const Calls calls = storm.race(1, 100, 70s);
  storm.fail_over(kHolder, calls, 100);
  storm.wait(ends - storm.now() - 100ms);
  storm.world.array(kA).take_io();
  storm.wait(500ms);

  for (const Story::Call* call : calls) {
    ASSERT_TRUE(call->result);
    ASSERT_TRUE(call->granted() || call->result->holder) << call->result->reason;
  }
  EXPECT_LT(storm.world.array(kA).take_io().reads, 1500);
}

TEST(Storm, OfRestartsRingsNoBellsForOldGrants) {
  Storm storm({}, 100);
  storm.wait(2min);
  storm.world.array(kA).take_io();
  storm.kill_daemon(kHolder, 100ms);
  storm.wait(1s);
  EXPECT_LT(storm.world.array(kA).take_io().writes, 20);
}

class OverloadedStorm : public testing::TestWithParam<disk::QueuePolicy> {};

TEST_P(OverloadedStorm, OtherAcquiresGiveWayToIt) {
  expect_a_failover_under_overload(GetParam(), 1);
}

INSTANTIATE_TEST_SUITE_P(Queues, OverloadedStorm,
                         testing::Values(disk::QueuePolicy::kFifo, disk::QueuePolicy::kFair,
                                         disk::QueuePolicy::kRandom, disk::QueuePolicy::kTwoLane));

// The drain check gets one probe through in each turn, so the winners must wait for it in peace.
TEST(FairArrays, LetNoOverloadDelayAFailover) {
  expect_a_failover_under_overload(disk::QueuePolicy::kFair, 4);
}

// Hosts that load a slow disk need several seconds to hear of it.
TEST(Storm, IsAnnouncedLongBeforeTheExpiry) {
  Storm storm({.timers = kRareRenewals}, 1);
  storm.acquire(kRival, "other");
  storm.slow({kA, kB, kC}, {.latency = 200ms}, kForGood);
  const auto announced = [&] {
    const Buffer marks = storm.contents(kA).read(storm.layout().marks(), 1);
    return decode_marks(sector_at(*marks, 0)).takeover_until != 0;
  };
  storm.wait_for_renewal(kHolder);
  storm.kill_host(kHolder);
  storm.wait(20s);
  EXPECT_FALSE(announced());
  storm.wait(7s);
  EXPECT_TRUE(announced());
}

// The other is asked for while the takeover's claim is on its way to the disks.
TEST(Storm, AHostsOtherBidsWaitForItsTakeover) {
  Storm storm({.timers = kRareRenewals}, 1);
  const auto has_claimed = [&](std::string_view lease) {
    const Buffer area = storm.contents(kA).read(storm.layout().area(*storm.id_of(kRival)), 1);
    std::vector<Entry> entries;
    decode_entries(sector_at(*area, 0), entries);
    return std::ranges::any_of(entries, [&](const Entry& entry) {
      return entry.lease == lease && entry.state == EntryState::kClaiming;
    });
  };
  const Story::Call& takeover = *storm.race(kRival, kRival + 1).front();
  storm.slow({kA, kB, kC}, {.latency = 100ms, .jitter = 0us}, kForGood);
  storm.wait_for_renewal(kHolder);
  storm.kill_host(kHolder);
  storm.wait(40s);
  ASSERT_TRUE(storm.world.run_until([&] { return has_claimed("vm-0"); }, 1min, 1ms));
  const Story::Call& other = storm.ask(kRival, "other", kLongWait);
  storm.wait(140ms);

  EXPECT_FALSE(has_claimed("other"));
  EXPECT_THAT(storm.await(takeover), granted());
  EXPECT_THAT(storm.await(other), granted());
}

// Most of them are outranked by hosts that keep rewriting their records, but do not race.
TEST(Storm, AFewRescuersOnABusyFleetDoNotTakeItForOne) {
  constexpr uint32_t kHosts = 200;
  Storm storm({.hosts = kHosts}, 75);
  const Calls calls = storm.race(1, 4);
  storm.wait_for_renewal(kHolder);
  storm.kill_host(kHolder);
  for (HostNumber turn = 0; turn < 47 * 100; ++turn) {
    storm.ask(4 + turn % (kHosts - 4), {.lease = fmt::format("job-{}", turn), .hold = 10ms});
    storm.wait(10ms);
  }

  EXPECT_EQ(std::ranges::count_if(calls, &Story::Call::granted), 75);
  EXPECT_FALSE(storm.reached("front: let a storm pass"));
}

TEST(Storm, ALeaseThatOnlyOneHostWantsIsNotLostInIt) {
  Storm storm({.hosts = 100}, 50);
  Calls calls = storm.race(1, 100);
  for (HostNumber host = 1; host < 20; ++host) {
    storm.acquire(kHolder, fmt::format("own-{}", host));
    calls.push_back(&storm.ask(host, fmt::format("own-{}", host), kLongWait));
  }

  EXPECT_LT(storm.fail_over(kHolder, calls, 50 + 19), kFailover);
  EXPECT_TRUE(storm.reached("front: let a storm pass"));
}

// There are more winners than a loser's turns can cover in a fence time.
class AfterAStorm : public testing::Test {
 protected:
  static constexpr HostNumber kHosts = 200;
  static constexpr size_t kLeases = 150;

  void SetUp() override {
    ASSERT_LT(storm.fail_over(kHolder, calls, kLeases), kFailover);
    storm.wait(10s);
  }

  Storm storm{{.hosts = kHosts}, kLeases};
  const Calls calls = storm.race(1, kHosts);
};

TEST_F(AfterAStorm, TheLosersDoNotTakeTheWinnersForSilent) {
  storm.world.context().reached.clear();
  storm.wait(1min);
  EXPECT_FALSE(storm.reached("poller: judged for itself"));
}

TEST_F(AfterAStorm, TheLastLoserFollowsADeadWinnerOnTime) {
  std::vector<HostNumber> idle;
  std::vector<HostNumber> winners;
  for (HostNumber host = 1; host < kHosts; ++host)
    (storm.clients(host).holdings().empty() ? idle : winners).push_back(host);
  for (const Story::Call* call : calls) {
    if (!call->result && call->host != idle.front()) storm.clients(call->host).cancel(call->id);
  }

  for (const HostNumber winner : std::span(winners).first(3))
    EXPECT_LT(storm.fail_over(winner, calls, storm.clients(winner).holdings().size()), kFailover);
}

}  // namespace
}  // namespace tenure::sim
