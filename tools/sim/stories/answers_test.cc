// What status and refusals say while a lease changes hands.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// A grant returns before its entry is marked held.
TEST(Answers, ALeaseThatMayHaveBeenGrantedIsNotShownAsDraining) {
  Stage stage;
  stage.wait(2min);
  const std::string lease = image_on(kA);
  ASSERT_THAT(stage.await(stage.ask(kHolder, {.lease = lease, .names_disk = false})), granted());
  stage.kill_disk(kC);
  stage.kill_host(kHolder);
  stage.wait(2min);
  ASSERT_EQ(stage.view(kWitness, {lease}).leases.at(0).state, LeaseStatus::State::kDraining);

  stage.when(kRival, Moment::kGrant, [&](DiskNumber) { stage.hide(kRival, {kA, kB}, 5s); });
  ASSERT_THAT(stage.acquire(kRival, lease), granted());
  EXPECT_EQ(stage.view(kWitness, {lease}).leases.at(0).state, LeaseStatus::State::kClaimed);
}

// The writer has seen both share the lease. It waits for `latter`, and then for its old record of
// `former`.
void expect_no_former_holder(HostNumber former, HostNumber latter, Duration wait) {
  Stage stage;
  for (const HostNumber host : {former, latter})
    ASSERT_THAT(stage.await(stage.ask(host, {.lease = "vm", .shared = true})), granted());
  stage.wait(20s);
  ASSERT_TRUE(stage.release(former, "vm"));
  const Story::Call& call = stage.ask(kWitness, "vm", wait);
  stage.wait(10ms);
  stage.slow({kA, kB, kC}, {.latency = 50ms}, 1min);
  stage.clients(latter).release("vm");
  EXPECT_NE(stage.await(call).holder.value_or(Holder()).id, *stage.id_of(former))
      << to_seconds(wait);
}

TEST(Answers, ATimeoutNamesNoHolderThatHadReleasedBeforeTheCall) {
  for (Duration wait = 50ms; wait < 800ms; wait += 25ms) {
    expect_no_former_holder(kHolder, kRival, wait);
    expect_no_former_holder(kRival, kHolder, wait);
  }
}

// How long a host that cannot join takes to end a wait of 38 s, if `freeze` follows the request.
Duration length_of_a_wait(const std::function<void(Stage&)>& freeze) {
  Stage stage;
  stage.reboot(kRival, {.host_id = stage.id_of(kHolder)});
  stage.wait(10s);
  const Instant asked = stage.now();
  const Story::Call& call = stage.ask(kRival, "vm", 38s);
  freeze(stage);
  EXPECT_THAT(stage.await(call), has_outcome(Outcome::kUnavailable));
  return call.returned - asked;
}

TEST(Answers, AWaitCountsFromWhenTheDaemonTakesTheRequest) {
  const auto freeze = [](Stage& stage) { stage.freeze(kRival, Part::kDaemon, 32s); };
  const auto at = [&](Moment moment, uint32_t nth = 1) {
    return [=](Stage& stage) { stage.upon(kRival, {moment, nth}, [&] { freeze(stage); }); };
  };
  const auto a_little_later = [&](Stage& stage) { stage.wait(1ms), freeze(stage); };
  EXPECT_NEAR(to_seconds(length_of_a_wait(freeze)), 32 + 38, 0.5);
  EXPECT_NEAR(to_seconds(length_of_a_wait(at(Moment::kAcquire))), 32 + 38, 0.5);
  EXPECT_NEAR(to_seconds(length_of_a_wait(at(Moment::kClockRead))), 32 + 38, 0.5);
  EXPECT_NEAR(to_seconds(length_of_a_wait(at(Moment::kClockRead, 2))), 38, 0.5);
  EXPECT_NEAR(to_seconds(length_of_a_wait(a_little_later)), 38, 0.5);
}

// The daemon dies with a write in flight, so its successor's entries must wait out the drain.
TEST(Answers, ComeAndNameTheCauseDuringALongDrain) {
  Timers timers = *Timers::profile("default");
  timers.drain = 1min;
  Stage stage({.timers = timers});
  stage.wait(2min);
  ASSERT_THAT(stage.acquire(kHolder, "old"), granted());
  stage.stall({kA, kB, kC}, 600ms);
  stage.clients(kHolder).release("old");
  stage.wait(100ms);
  stage.kill_daemon(kHolder, 1s);
  stage.wait(2s);

  const Instant asked = stage.now();
  const AcquireResult refusal = stage.acquire(kHolder, "vm", 6s);
  EXPECT_THAT(refusal, has_outcome(Outcome::kUnavailable));
  EXPECT_THAT(refusal.reason, HasSubstr("drained, which takes 60 s"));
  EXPECT_LT(stage.now() - asked, 19s);
  const DiskStatus disk = stage.view(kHolder).disks.at(kA);
  EXPECT_EQ(disk.state, DiskState::kDegraded);
  EXPECT_THAT(disk.detail, HasSubstr("drained"));

  EXPECT_THAT(stage.acquire(kHolder, "vm", 1min), granted());
  stage.wait(5s);
  EXPECT_EQ(stage.state_of(kA, kHolder), DiskState::kOk);
}

}  // namespace
}  // namespace tenure::sim
