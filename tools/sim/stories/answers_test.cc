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

}  // namespace
}  // namespace tenure::sim
