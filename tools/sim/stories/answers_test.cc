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

// The waiter last saw `former` hold the lease, and has seen `latter` since, for another lease.
void expect_no_former_holder(HostNumber former, HostNumber latter, Duration wait) {
  Stage stage;
  stage.wait(1min);
  ASSERT_THAT(stage.acquire(latter, "other"), granted());
  stage.ask(kWitness, "other", 1h);
  const Generation old = stage.acquire(former, "vm").generation;
  stage.wait(10ms);
  ASSERT_THAT(stage.acquire(kWitness, "vm"), busy());
  ASSERT_TRUE(stage.release(former, "vm"));
  ASSERT_THAT(stage.acquire(latter, "vm"), granted());
  stage.wait(300ms);

  stage.slow({kA, kB, kC}, {.latency = 10ms}, 1min);
  const Story::Call& call = stage.ask(kWitness, "vm", wait);
  stage.wait(50ms);
  stage.clients(latter).release("vm");
  EXPECT_NE(stage.await(call).holder.value_or(Holder()).generation, old) << to_seconds(wait);
}

TEST(Answers, ATimeoutNamesNoHolderThatHadReleasedBeforeTheCall) {
  for (Duration wait = 60ms; wait < 400ms; wait += 5ms) {
    expect_no_former_holder(kHolder, kRival, wait);
    expect_no_former_holder(kRival, kHolder, wait);
  }
}

}  // namespace
}  // namespace tenure::sim
