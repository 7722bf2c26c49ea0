// Ballots whose claims have been written, and whose reads are held up.

#include "sim/stories/takeover_stage.h"

namespace tenure::sim {
namespace {

TEST(LameBallots, WaitForTheRollCallOfASlowDiskThatTheReadPassedOver) {
  for (const Duration latency : {60ms, 900ms}) {
    Stage stage;
    stage.wait(1min);
    stage.cut({kHolder, kRival, kWitness}, {kC}, Cut::kErrors, kForGood, Traffic::kWrites);
    stage.slow({kB}, {.latency = latency}, kForGood);
    stage.wait(40s);
    const NoRipening no_ripening(stage.world);
    const Story::Call& call = stage.ask(kRival, "vm", 5s);
    stage.wait(1s + 6 * latency);
    EXPECT_TRUE(call.granted()) << to_seconds(latency);
  }
}

TEST(LameBallots, DoNotGiveWayOnceTheyHaveSeenAnOffer) {
  DuringATakeover().expect_a_prompt_handover_past_a_claim({Moment::kReadSent, 1});
}

// kRival reaches only A and B, so it cannot audit B, which restarts before it can be trusted blind.
struct HostThatCannotVote : testing::Test {
  HostThatCannotVote() {
    stage.wait(1min);
    stage.hide(kRival, {kC});
    stage.wait(10s);
  }
  void keep_restarting_b() {
    for (Duration after = 0s; after < 3min; after += 8s)
      stage.world.context().timeline.after(after, [this] { stage.crash_disk(kB, 1ms, 500ms); });
  }
  const Story::Call& share(HostNumber host) {
    return stage.ask(host, {.lease = "vm", .wait = 1h, .shared = true});
  }

  Stage stage{{.timers = kRareRenewals}};
};

TEST_F(HostThatCannotVote, MakesNoClaim) {
  keep_restarting_b();
  stage.wait(30s);
  const Story::Call& lame = stage.ask(kRival, "vm", 1h);
  stage.wait(1s);
  ASSERT_THAT(stage.acquire(kWitness, "vm"), granted());
  ASSERT_TRUE(stage.release(kWitness, "vm"));
  EXPECT_THAT(stage.await(lame), granted());
}

TEST_F(HostThatCannotVote, WithdrawsAClaimThatItHadMade) {
  stage.ask(kRival, "vm", 1h);
  stage.upon(kRival, {Moment::kReadSent, 1}, [this] {
    stage.cut({kRival}, {kB}, Cut::kLoseRequests, 10ms);
    keep_restarting_b();
  });
  stage.wait(1s);
  EXPECT_THAT(stage.acquire(kWitness, "vm", 10s), granted());
}

TEST_F(HostThatCannotVote, LeavesItsPlaceInLine) {
  ASSERT_THAT(stage.await(share(kHolder)), granted());
  stage.ask(kRival, "vm", 1h);
  stage.wait(5s);
  keep_restarting_b();
  stage.wait(1s);
  ASSERT_TRUE(stage.release(kHolder, "vm"));
  const Story::Call& reader = share(kWitness);
  stage.wait(10s);
  EXPECT_TRUE(reader.granted());
}

// Every disk answers, but the new daemon cannot read a sector that it must compare.
TEST(HostThatCannotCompare, AnswersItsRequests) {
  Stage stage;
  stage.world.context().defences_off.insert(
      "a-restart-is-a-break");  // Its reason would come first.
  stage.wait(1min);
  const Range record{stage.layout().record(*stage.id_of(kHolder))};
  stage.kill_host(kHolder);
  stage.kill_host(kWitness);
  stage.fail_sectors({kRival}, {kA, kB, kC}, record, 1min, Traffic::kAll);
  stage.kill_daemon(kRival, 100ms);
  stage.wait(1s);
  const Story::Call& call = stage.ask(kRival, "vm", 1s);
  stage.wait(14s);
  ASSERT_TRUE(call.result);
  EXPECT_EQ(call.result->outcome, AcquireResult::Outcome::kUnavailable);
  EXPECT_THAT(call.result->reason, testing::HasSubstr("compared"));
}

// C is down. kRival can write all that it has to, so it renews, but some of its reads fail.
struct HostThatCannotRead : testing::Test {
  HostThatCannotRead() {
    stage.wait(2min);
    stage.kill_disk(kC);
    stage.wait(10s);
  }
  void fail_reads_of_the_table() {
    const Range record{stage.layout().record(*stage.id_of(kHolder))};
    stage.fail_sectors({kRival}, {kA, kB}, record, 3min, Traffic::kAll);
  }
  void fail_every_read() { stage.world.array(kB).fail_reads(kRival, stage.now() + 3min); }
  const Story::Call& share(HostNumber host) {
    return stage.ask(host, {.lease = lease, .wait = 1h, .shared = true});
  }

  Stage stage;
  const std::string lease = image_on(kA);
};

TEST_F(HostThatCannotRead, WithdrawsItsClaimUntilItCan) {
  fail_reads_of_the_table();
  const Story::Call& lame = stage.ask(kRival, lease, 1h);
  stage.wait(1s);
  ASSERT_THAT(stage.acquire(kWitness, lease, 20s), granted());
  ASSERT_TRUE(stage.release(kWitness, lease));
  EXPECT_THAT(stage.await(lame), granted());
}

TEST_F(HostThatCannotRead, LeavesItsPlaceInLine) {
  ASSERT_THAT(stage.await(share(kHolder)), granted());
  stage.ask(kRival, lease, 1h);
  stage.wait(5s);
  fail_every_read();
  stage.wait(1s);
  ASSERT_TRUE(stage.release(kHolder, lease));
  const Story::Call& reader = share(kWitness);
  stage.wait(30s);
  EXPECT_TRUE(reader.granted());
}

}  // namespace
}  // namespace tenure::sim
