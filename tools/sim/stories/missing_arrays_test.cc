// When a grant waits for an array that is away.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// K123. B forgets only the holder's claim, so nobody catches it.
TEST(MissingArrays, AreDrainedForADeadHostThatNeededThem) {
  Stage cluster({.hosts = 2, .timers = kRareRenewals, .hostility = kHostile});
  cluster.hide(kHolder, {kC});
  cluster.wait(2min);
  cluster.wait_for_renewal(kRival);
  cluster.wait(1s);
  const Storage old_b = cluster.contents(kB);
  {
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  }
  cluster.stall({kA}, 10min);
  const Instant back = cluster.now() + 10min;
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 2min), granted());
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 15min), granted());
  EXPECT_GT(cluster.now(), back);
}

// T741.
TEST(MissingArrays, MakeNoHostBlindThatHasThreeOfFive) {
  Stage cluster({.disks = 5});
  // An unmapped lease would wait for the stalled array if the host went blind. Once the stall is
  // over it does go blind, and such a lease then waits for the dead one: S160.
  const std::string on_a = "last-1";
  ASSERT_EQ(judge::image_disk(on_a, 5), kA);
  cluster.wait(1min);
  cluster.kill_disk(4);
  cluster.crash_disk(3, 1ms, 500ms);
  cluster.wait(3s);
  cluster.stall({3}, 2min, Traffic::kWrites);
  for (int lease = 0; lease < 15; ++lease) {
    cluster.wait(10s - kRipe);
    const bool is_stalled = lease < 11;
    const Ask ask{.lease = is_stalled ? std::to_string(lease) : on_a, .names_disk = !is_stalled};
    ASSERT_THAT(cluster.await(cluster.ask(kHolder, ask)), granted()) << lease;
    cluster.release(kHolder, ask.lease);
  }
  // Now it does need the fourth.
  cluster.kill_disk(kC);
  EXPECT_THAT(cluster.acquire(kHolder, on_a, kFailover + kRipe + 3s), granted());
}

// K123. B restarts, and so may have lost the claim of a dead host whose last write is queued at A.
TEST(MissingArrays, KeepABlindFleetFromGrantingWhatNamesThem) {
  Stage cluster;
  cluster.wait(1min);
  cluster.kill_disk(kA);
  cluster.crash_disk(kB, 1ms, 100ms);
  cluster.wait(1min);
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA)).reason,
              HasSubstr("could not compare every disk"));
  cluster.start_disk(kA);
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

// The holder loses C, is granted a lease on A and B, and dies with a write queued at A. B forgets
// only that grant, so nobody catches it, and no pulse tells that the holder lacked C.
void expect_a_forgotten_holders_write_to_be_awaited(bool names_disk) {
  Stage cluster({.hosts = 2, .timers = kRareRenewals, .hostility = kHostile});
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.freeze(kRival, Part::kDaemon, 4s);
  cluster.wait(200ms);
  const Storage old_b = cluster.contents(kB);
  cluster.hide(kHolder, {kC});
  {
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  }
  cluster.stall({kA}, 10min);
  const Instant back = cluster.now() + 10min;
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.wait(4s);
  const Story::Call& call =
      cluster.ask(kRival, {.lease = image_on(kA), .wait = 15min, .names_disk = names_disk});
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_GT(cluster.now(), back);
  cluster.wait(11min);
}

// K123.
TEST(MissingArrays, AreDrainedForAForgottenHolderIfTheLeaseNamesThem) {
  expect_a_forgotten_holders_write_to_be_awaited(true);
}

TEST(MissingArrays, AreDrainedForAForgottenHolderOfAnUnmappedLease) {
  expect_a_forgotten_holders_write_to_be_awaited(false);
}

}  // namespace
}  // namespace tenure::sim
