// Several leases are taken all or none, and such calls never wait for each other in a circle.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using Names = std::vector<std::string>;
using testing::Each;
using testing::SizeIs;

class Sets : public Stage {
 public:
  using Stage::Stage;

  struct SetCall {
    Clients::Call id = 0;
    std::vector<AcquireResult> results;
  };

  const SetCall& ask_all(HostNumber host, const Names& leases, Duration wait = {},
                         std::optional<Duration> hold = {}) {
    SetCall& call = calls_.emplace_back();
    std::vector<Ask> asks;
    for (const std::string& lease : leases) {
      asks.push_back({.lease = lease, .wait = wait, .hold = hold, .write_every = 500ms});
      asks.back().done = [&call](const AcquireResult& result) { call.results.push_back(result); };
    }
    call.id = clients(host).acquire_all(std::move(asks));
    return call;
  }
  std::vector<AcquireResult> results_of(const SetCall& call) {
    EXPECT_TRUE(world.run_until([&] { return !call.results.empty(); }, 5min, 100us));
    return call.results;
  }

 private:
  std::deque<SetCall> calls_;
};

TEST(Together, ARefusedCallKeepsNothingByTheTimeItReturns) {
  for (const Duration wait : {0s, 2s}) {
    Sets stage;
    ASSERT_THAT(stage.acquire(kHolder, "b"), granted());
    const auto results = stage.results_of(stage.ask_all(kRival, {"c", "b", "a"}, wait));
    ASSERT_THAT(results, SizeIs(3));
    EXPECT_THAT(results, Each(has_outcome(wait > 0s ? Outcome::kTimeout : Outcome::kBusy)));
    ASSERT_TRUE(results[1].holder);
    EXPECT_EQ(results[1].holder->id, stage.id_of(kHolder));
    EXPECT_THAT(stage.results_of(stage.ask_all(kWitness, {"a", "c"})), Each(granted()));
  }
}

TEST(Together, AWaiterHoldsNoLaterName) {
  Sets stage;
  ASSERT_THAT(stage.acquire(kHolder, "b"), granted());
  const auto& waiter = stage.ask_all(kRival, {"c", "b", "a"}, kForGood);
  stage.wait(5s);
  EXPECT_THAT(stage.acquire(kWitness, "c"), granted());
  stage.release(kHolder, "b");
  stage.wait(5s);
  EXPECT_THAT(waiter.results, testing::IsEmpty());
  stage.release(kWitness, "c");
  EXPECT_THAT(stage.results_of(waiter), Each(granted()));
}

TEST(Together, CallsInOpposingOrdersAllFinish) {
  Sets stage({.hosts = 4});
  const std::vector<Names> orders{{"a", "b"}, {"b", "c"}, {"c", "a"}, {"c", "b", "a"}};
  std::vector<const Sets::SetCall*> calls;
  for (size_t round = 0; round < 10; ++round) {
    for (HostNumber host = 0; host < 4; ++host)
      calls.push_back(&stage.ask_all(host, orders[(host + round) % 4], kForGood, 50ms));
  }
  for (const auto* call : calls) ASSERT_THAT(stage.results_of(*call), Each(granted()));
}

TEST(Together, ACancelAtAnyStepLeavesNothingHeld) {
  for (const Point point : every_step(3)) {
    Sets stage;
    ASSERT_THAT(stage.acquire(kHolder, "b"), granted());
    const auto& call = stage.ask_all(kRival, {"a", "b", "c"}, kForGood);
    stage.upon(kRival, point, [&] { stage.clients(kRival).cancel(call.id); });
    stage.wait(1s);
    stage.release(kHolder, "b");
    EXPECT_THAT(stage.results_of(stage.ask_all(kWitness, {"a", "b", "c"}, 1s)), Each(granted()))
        << point;
  }
}

TEST(Together, NorDoesOneWhileTheCallWaitsWithItsFirstLease) {
  Sets stage;
  ASSERT_THAT(stage.acquire(kHolder, "b"), granted());
  const auto& call = stage.ask_all(kRival, {"a", "b", "c"}, kForGood);
  stage.wait(1s);
  ASSERT_THAT(stage.acquire(kWitness, "a"), busy());
  stage.clients(kRival).cancel(call.id);
  EXPECT_THAT(stage.acquire(kWitness, "a", 1s), granted());
}

TEST(Together, TakesADeadHostsLeasesInOneFailover) {
  Sets stage;
  const Names leases{"a", "b", "c", "d", "e", "f"};
  ASSERT_THAT(stage.results_of(stage.ask_all(kHolder, leases)), Each(granted()));
  stage.kill_host(kHolder);
  const Instant died = stage.now();
  EXPECT_THAT(stage.results_of(stage.ask_all(kRival, leases, 5min)), Each(granted()));
  EXPECT_LT(stage.now() - died, stage.world.setup().timers.fence + 3s);
}

// The new daemon cannot read a sector that it must compare, so each attempt runs 12 s over.
TEST(Together, BeginsNoSecondAttemptAfterItsWait) {
  Sets stage;
  stage.wait(1min);
  const Range record{stage.layout().record(*stage.id_of(kHolder))};
  stage.kill_host(kHolder);
  stage.kill_host(kWitness);
  stage.fail_sectors({kRival}, {kA, kB, kC}, record, 1min, Traffic::kAll);
  stage.kill_daemon(kRival, 100ms);
  stage.wait(1s);
  const Instant asked = stage.now();
  EXPECT_THAT(stage.results_of(stage.ask_all(kRival, {"a", "b"}, 1s)),
              Each(has_outcome(Outcome::kUnavailable)));
  EXPECT_LT(stage.now() - asked, 14s);
}

TEST(Together, EndsAsATimeoutIfItsWaitEndsDuringItsFirstAttempt) {
  Sets stage;
  ASSERT_THAT(stage.acquire(kHolder, "a"), granted());
  EXPECT_THAT(stage.results_of(stage.ask_all(kRival, {"a", "b"}, 1us)),
              Each(has_outcome(Outcome::kTimeout)));
}

TEST(Together, RefusesANameThatIsListedTwice) {
  Sets stage;
  EXPECT_THAT(stage.results_of(stage.ask_all(kHolder, {"a", "b", "a"}, kForGood)),
              Each(has_outcome(Outcome::kRefused)));
  EXPECT_THAT(stage.acquire(kRival, "a"), granted());
}

}  // namespace
}  // namespace tenure::sim
