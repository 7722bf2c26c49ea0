// What `tenure fence` answers, and what an early verdict must not break.

#include "sim/stories/lost_stage.h"
#include "sim/stories/retiming.h"
#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

struct Fleet : LostStage {
  explicit Fleet(Setup setup = {}) : LostStage(setup) { wait(1min); }

  RetimedStage::Answer order(const std::string& host) {
    const auto answer = std::make_shared<std::optional<Result<>>>();
    clients(kWitness).fence(host, [answer](Result<> done) { *answer = done; });
    return answer;
  }
  RetimedStage::Answer order(HostNumber host) { return order(world.boot(host)->options().name); }
  std::string outcome(const RetimedStage::Answer& answer) {
    if (!world.run_until([&] { return answer->has_value(); }, 10min)) return "no answer";
    return **answer ? "reset" : (*answer)->error();
  }
  bool obeys(HostNumber host) {
    return world.run_until([&] { return node(host).vitals().obeys_an_order; }, 10s, 100us);
  }
};

// T863
TEST(ManyOrders, AreAllGivenAndObeyed) {
  constexpr HostNumber kHosts = 20;
  Fleet fleet({.hosts = kHosts});
  std::vector<RetimedStage::Answer> answers;
  for (HostNumber host = kWitness + 1; host < kHosts; ++host) answers.push_back(fleet.order(host));
  for (const RetimedStage::Answer& answer : answers) EXPECT_EQ(fleet.outcome(answer), "reset");
}

TEST(EarlyVerdicts, LetNoOldClaimantReopenADoor) {
  constexpr HostNumber kLate = 3;
  // Hosts that boot together waste epochs of the first IDs, so this one lies behind a gate.
  const HostId id = 40;
  Fleet fleet({.hosts = 6, .ids = id + 1});
  fleet.reboot(kHolder, {.host_id = id + 1});
  ASSERT_TRUE(fleet.joins(kHolder));
  fleet.wait(1min);
  fleet.reboot(kLate, {.host_id = id});
  fleet.hold_up(kLate, fleet.layout().doors(id));
  fleet.upon(kLate, {Moment::kArm, 1}, [] {});
  const Instant armed = fleet.now();
  fleet.wait(100ms);
  fleet.freeze(kLate, Part::kDaemon, 30s);
  for (const HostNumber host : {4, 5}) {
    fleet.reboot(host, {.host_id = id});
    ASSERT_TRUE(fleet.joins(host, 10s));
    fleet.world.context().ordered_to_reset.insert(fleet.world.boot(host)->options().name);
    ASSERT_EQ(fleet.outcome(fleet.order(std::to_string(id))), "reset");
  }
  fleet.reboot(kRival, {.host_id = id});
  ASSERT_LT(fleet.now(), armed + 25s);
  fleet.wait(armed + 29s - fleet.now());
  fleet.let_go(kLate);
  fleet.wait(1s);

  ASSERT_TRUE(fleet.joins(kRival, 40s));
  for (const DiskNumber disk : {kA, kB, kC}) {
    const auto door = fleet.contents(disk).read(fleet.layout().door(id, 3), 1);
    EXPECT_EQ(stamp_of(sector_at(*door, 0)).epoch, 3);
  }
}

// A rival may arm, and see the door open, until the moment of the win.
TEST(EarlyVerdicts, DoNotFollowASlowClaimUnderShortTimers) {
  Fleet fleet({.timers = profile("quick")});
  const HostId id = fleet.unused_id();
  fleet.reboot(kHolder, {.host_id = id});
  fleet.hold_up(kHolder, fleet.layout().doors(id));
  fleet.upon(kHolder, {Moment::kArm, 1}, [] {});
  fleet.wait(3500ms);
  fleet.let_go(kHolder);
  const Instant closed = fleet.now();
  ASSERT_TRUE(fleet.joins(kHolder, 1s));
  fleet.wait(4s);
  fleet.kill_host(kHolder);

  fleet.wait(closed + profile("quick").claim_span().fence - 1s - fleet.now());
  const std::vector hosts = fleet.view(kWitness).hosts;
  EXPECT_EQ(std::ranges::find(hosts, id, &HostStatus::id)->state, HostStatus::State::kLive);
}

TEST(OrderOutcomes, AHostThatObeysCannotLeave) {
  for (const bool crashes : {false, true}) {
    Fleet fleet;
    const auto answer = fleet.order(kHolder);
    ASSERT_TRUE(fleet.obeys(kHolder));
    if (crashes) fleet.kill_daemon(kHolder, 10ms);
    fleet.world.boot(kHolder)->stop();
    EXPECT_EQ(fleet.outcome(answer), "reset");
    EXPECT_TRUE(fleet.reset_at(kHolder));
  }
}

TEST(OrderOutcomes, AHostThatLeavesFirstIsNotCalledReset) {
  for (const bool is_cut_off : {false, true}) {
    Fleet fleet({.timers = profile("quick")});
    fleet.hold_up(kHolder, {fleet.layout().marks()}, Traffic::kAll);
    const auto answer = fleet.order(kHolder);
    fleet.wait_for_renewal(kHolder);
    if (is_cut_off) fleet.hide(kHolder, {kA, kB, kC});
    fleet.world.boot(kHolder)->stop();
    EXPECT_THAT(fleet.outcome(answer), HasSubstr(is_cut_off ? "unknown" : "has left"));
    EXPECT_EQ(fleet.resets(), 0);
  }
}

TEST(OrderOutcomes, AreNotGuessedByAHostThatIsCutOff) {
  for (const Duration cut : {15s, 10min + 0s}) {
    Fleet fleet({.timers = profile("patient")});
    const auto answer = fleet.order(kHolder);
    fleet.wait(50ms);
    fleet.hold_sectors(kWitness, {kA, kB, kC}, {record_of(fleet, kHolder)}, cut);
    if (cut == 15s) fleet.cut({kWitness}, {kA, kB, kC}, Cut::kHoldRequests, cut);
    const std::string said = fleet.outcome(answer);
    EXPECT_TRUE(said == "reset" || said.find("do not show") != std::string::npos) << said;
    EXPECT_TRUE(fleet.reset_at(kHolder));
  }
}

TEST(OrderOutcomes, AFeederThatHangsDoesNotObeyLater) {
  Fleet fleet({.timers = profile("patient")});
  fleet.freeze(kHolder, Part::kFeeder, 17s);
  EXPECT_THAT(fleet.outcome(fleet.order(kHolder)), HasSubstr("did not obey"));
  fleet.wait(3min);
  EXPECT_EQ(fleet.resets(), 0);
}

TEST(OrderOutcomes, AreTrueHoweverLateTheHostsAnswerLands) {
  std::set<bool> seen;
  for (Duration late = 12s; late < 17s; late += 250ms) {
    Fleet fleet;
    fleet.hold_sectors(kHolder, {kA, kB, kC}, {record_of(fleet, kHolder), Traffic::kWrites}, late);
    const std::string said = fleet.outcome(fleet.order(kHolder));
    fleet.wait(2min);
    seen.insert(fleet.up(kHolder));
    if (fleet.up(kHolder)) {
      EXPECT_THAT(said, HasSubstr("did not obey"));
    } else {
      EXPECT_EQ(said, "reset");
    }
  }
  EXPECT_EQ(seen.size(), 2);
}

TEST(OrderOutcomes, AHostThatObeysDuringAStuckRenewalExpiresOnTime) {
  Fleet fleet;
  fleet.hold_up(kHolder, fleet.layout().pulses());
  fleet.wait(1s);
  const auto answer = fleet.order(kHolder);
  ASSERT_TRUE(fleet.obeys(kHolder));
  fleet.wait(1600ms);
  ASSERT_TRUE(fleet.up(kHolder));
  EXPECT_FALSE(fleet.world.boot(kHolder)->daemon().member());
  EXPECT_EQ(fleet.outcome(answer), "reset");
}

TEST(OrderOutcomes, AGuestThatStopsAsItsHostObeysIsListed) {
  Fleet fleet;
  fleet.run_guest(kHolder, "vm", "how to start it");
  const auto answer = fleet.order(kHolder);
  ASSERT_TRUE(fleet.obeys(kHolder));
  fleet.release(kHolder, "vm", 1s);
  ASSERT_EQ(fleet.outcome(answer), "reset");
  fleet.wait(5s);
  EXPECT_EQ(fleet.names(kWitness), Names{"vm"});
}

TEST(OrderOutcomes, AHostOnSlowArraysObeys) {
  for (Duration phase = 0s; phase < 6s; phase += 700ms) {
    Fleet fleet;
    fleet.slow({kA, kB, kC}, {.latency = 2s}, kForGood);
    fleet.wait(20s + phase);
    EXPECT_EQ(fleet.outcome(fleet.order(kHolder)), "reset");
    EXPECT_TRUE(fleet.reset_at(kHolder));
  }
}

TEST(OrderOutcomes, ADeadHostsNameIsNotTakenForAnId) {
  Fleet fleet;
  const std::string name = std::to_string(*fleet.id_of(kRival));
  fleet.reboot(kHolder, {.name = name});
  ASSERT_TRUE(fleet.joins(kHolder));
  fleet.bury(kHolder);
  EXPECT_THAT(fleet.outcome(fleet.order(name)), HasSubstr("no live host has the name"));
  EXPECT_EQ(fleet.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
