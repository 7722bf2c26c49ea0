// An operator has a host that still renews reset itself.

#include "protocol/layout/record.h"
#include "sim/stories/retiming.h"

namespace tenure::sim {
namespace {

struct Fleet : RetimedStage {
  explicit Fleet(Setup setup = {.hostility = kHostile}) : RetimedStage(setup) {
    EXPECT_THAT(acquire(kHolder, "vm"), granted());
    wait(1min);
  }

  Answer order(HostNumber host = kHolder, HostNumber by = kWitness) {
    const auto answer = std::make_shared<Answer::element_type>();
    clients(by).fence(world.boot(host)->options().name,
                      [answer](Result<> done) { *answer = done; });
    return answer;
  }
};

TEST(ResetOrders, MoveALeaseWithinTenSeconds) {
  for (const Timers& timers : {profile("patient"), *Timers::riding_out(30s, 10s)}) {
    for (Duration phase = 0s; phase < 3s; phase += 700ms) {
      Fleet fleet({.hosts = 40, .timers = timers, .hostility = kHostile});
      const Story::Call& call = fleet.ask(kRival, "vm", 5min);
      fleet.wait(1s + phase);
      const Instant ordered = fleet.now();
      EXPECT_THAT(fleet.await_answer(fleet.order()), succeeded());
      EXPECT_TRUE(fleet.reset_at(kHolder));
      ASSERT_THAT(fleet.await(call), granted());
      EXPECT_LE(call.returned - ordered, 10s);
      EXPECT_EQ(fleet.resets(), 1);
    }
  }
}

// The simulator excuses any reset of a host whose name has had an order.
TEST(ResetOrders, SpareTheNextBootWithThatNameAndId) {
  Fleet fleet;
  BootOptions same = fleet.world.boot(kHolder)->options();
  same.host_id = fleet.id_of(kHolder);
  fleet.order();
  ASSERT_TRUE(fleet.world.run_until([&] { return !fleet.up(kHolder); }, 10s));
  fleet.world.start(kHolder, same);
  ASSERT_TRUE(fleet.joins(kHolder));
  fleet.wait(3min);
  EXPECT_TRUE(fleet.up(kHolder));
}

// T740.
TEST(ResetOrders, AreHeardThoughTheirGiverLacksTheQuickestArray) {
  for (Duration phase = 0s; phase < 3s; phase += 700ms) {
    Fleet fleet;
    fleet.slow({kA, kB}, {.latency = 20ms}, kForGood);
    fleet.hide(kWitness, {kC});
    fleet.wait(20s + phase);
    const Instant ordered = fleet.now();
    EXPECT_THAT(fleet.await_answer(fleet.order()), succeeded());
    EXPECT_LE(fleet.now() - ordered, 10s);
  }
}

// T803 and T804.
TEST(ResetOrders, AreHeardIfThatArrayIsOnlyALittleQuickerOrHoldsTheirWrites) {
  for (const auto& [latency, traffic] :
       {std::pair(12ms, Traffic::kAll), std::pair(1ms, Traffic::kWrites)}) {
    for (Duration phase = 0s; phase < 3s; phase += 300ms) {
      Fleet fleet;
      fleet.slow({kA, kB}, {.latency = 20ms}, kForGood);
      fleet.slow({kC}, {.latency = latency}, kForGood);
      fleet.cut({kWitness}, {kC}, Cut::kLoseRequests, kForGood, traffic);
      fleet.wait(20s + phase);
      EXPECT_THAT(fleet.await_answer(fleet.order()), succeeded()) << latency.count();
    }
  }
}

TEST(ResetOrders, AreHeardIfItIsUnderAMillisecondQuicker) {
  for (Duration phase = 0s; phase < 6s && !HasFailure(); phase += 300ms) {
    Stage cluster;
    cluster.slow({kA, kB}, {.latency = 1900us}, kForGood);
    cluster.slow({kC}, {.latency = 1ms}, kForGood);
    cluster.hide(kWitness, {kC});
    cluster.wait(20s + phase);
    cluster.clients(kWitness).fence(cluster.world.boot(kHolder)->options().name, [](auto) {});
    cluster.wait(1min);
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }
}

TEST(ResetOrders, ArePassedOnToThatArrayIfTheOthersAreSlow) {
  Fleet fleet({.hosts = 80, .hostility = kHostile});
  fleet.slow({kA, kB}, {.latency = 400ms}, kForGood);
  fleet.hide(kWitness, {kC});
  fleet.wait(1min);
  for (HostNumber host = 10; host < 14; ++host)
    EXPECT_THAT(fleet.await_answer(fleet.order(host)), succeeded());
}

TEST(ResetOrders, AreObeyedBesideASlowArray) {
  for (const Duration latency : {700ms, 1400ms, 2500ms}) {
    for (Duration phase = 0s; phase < 3s; phase += 700ms) {
      Fleet fleet;
      fleet.slow({kA}, {.latency = latency}, kForGood);
      fleet.wait(20s + phase);
      const Instant ordered = fleet.now();
      EXPECT_THAT(fleet.await_answer(fleet.order()), succeeded());
      EXPECT_LE(fleet.now() - ordered, 15s);
    }
  }
}

// The simulator fails a host that outlives its deadline, and a takeover that comes before it.
TEST(ResetOrders, AreSafeIfTheFeederFreezesOrDiesAtAnyStep) {
  for (uint32_t step = 1; step <= 40; ++step) {
    for (const bool dies : {false, true}) {
      Fleet fleet;
      const auto answer = fleet.order();
      fleet.when(
          kHolder, Moment::kFeederStep,
          [&](DiskNumber) {
            dies ? fleet.kill_feeder(kHolder, std::nullopt)
                 : fleet.freeze(kHolder, Part::kFeeder, 950ms);
          },
          step);
      EXPECT_TRUE(!fleet.await_answer(answer) || fleet.reset_at(kHolder)) << step;
      EXPECT_THAT(fleet.acquire(kRival, "vm", 5min), granted()) << step;
    }
  }
}

TEST(ResetOrders, ThatAreNotObeyedLeaveTheLeasesAndLapse) {
  Fleet fleet;
  fleet.freeze(kHolder, Part::kDaemon, 20s);
  EXPECT_THAT(fleet.await_answer(fleet.order()).error(),
              HasSubstr("did not obey, so it keeps its leases"));
  fleet.wait(2min);
  EXPECT_THAT(fleet.acquire(kRival, "vm"), busy());
  EXPECT_EQ(fleet.resets(), 0);
}

TEST(ResetOrders, LeaveNoRecordThatVouchesForAnOffer) {
  Fleet fleet;
  fleet.acquire(kHolder, "other");
  const SectorNo record = fleet.layout().record(*fleet.id_of(kHolder));
  const auto vouched = [&] {
    return decode_record(sector_at(*fleet.contents(kA).read(record, 1), 0)).vouched;
  };
  ASSERT_GT(vouched(), 0);
  ASSERT_THAT(fleet.await_answer(fleet.order()), succeeded());
  EXPECT_LT(vouched(), fleet.acquire(kRival, "vm", 5s).generation);
}

TEST(ResetOrders, GivenTogetherAreAllObeyed) {
  Fleet fleet({.hosts = 6});
  const std::array answers{fleet.order(3, kHolder), fleet.order(4, kRival), fleet.order(5, kRival)};
  for (const auto& answer : answers) EXPECT_THAT(fleet.await_answer(answer), succeeded());
  EXPECT_EQ(fleet.resets(), 3);
}

}  // namespace
}  // namespace tenure::sim
