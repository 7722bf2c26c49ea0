// S180. A silent holder renews for a moment, and the only disk that it shares with its judge loses
// those pulses with no connection broken.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The rival reaches A and C, and waits for the holder's lease. No third host watches B.
class Returning : public Stage {
 public:
  explicit Returning(const Disks& holder_lacks) : Stage({.hosts = 2, .hostility = kHostile}) {
    wait(1min);
    cut({kHolder}, holder_lacks, Cut::kHoldRequests, 1min + kSilence);
    hide(kRival, {kB});
    wait(50s);
    EXPECT_THAT(acquire(kHolder, image_on(kA), 10s), granted());
    call_ = &ask(kRival, image_on(kA), 5min);
    wait(10s);
    wait_for_renewal(kHolder);
  }

  // The holder is cut off, and then back on A and B for that long.
  void erase_a_return(Duration length, Duration rival_hangs = 0s) {
    cut({kHolder}, {kA, kB}, Cut::kHoldRequests, kSilence);
    hide(kHolder, {kC});
    wait(kSilence - 10ms);
    if (rival_hangs > 0s) freeze(kRival, Part::kDaemon, rival_hangs);
    wait(5ms);
    erase_the_next(length);
  }
  void erase_the_next(Duration length) {
    const Storage old = contents(kA);
    wait(length);
    hide(kHolder, {kA});
    roll_back_unseen(kA, old);
    ASSERT_THAT(await(*call_), granted());
    EXPECT_LT(reset_at(kHolder).value_or(now()) + kDrain, call_->returned);
  }

 private:
  static constexpr Duration kSilence = 25s;

  const Call* call_;
};

TEST(ErasedReturn, OnTheUsualDisksIsOutwaitedByAJudgeThatHearsOne) {
  Returning({kC}).erase_a_return(1500ms, 2s);
}

TEST(ErasedReturn, OnOtherDisksHasEarnedOnlyTheSlack) {
  for (const Disks& lacked : {Disks(), Disks{kB}}) Returning(lacked).erase_a_return(1500ms, 1600ms);
}

TEST(ErasedReturn, ThatHadRipenedIsOutwaitedByAJudgeWithAGap) {
  for (const Disks& lacked : {Disks(), Disks{kB}}) Returning(lacked).erase_a_return(6s, 6100ms);
}

// The judge hears all three, and only B has the holder's last pulse.
TEST(ErasedReturn, OfOnePulseIsNotTakenForOneThatCameTooLate) {
  Hostility with_wwids = kHostile;
  with_wwids.names_luns = true;
  Stage cluster({.hosts = 2, .hostility = with_wwids});
  cluster.hide(kHolder, {kC});
  cluster.wait(1min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(100ms);
  cluster.freeze(kHolder, Part::kDaemon, 9500ms);
  cluster.wait(9490ms);
  const Storage old = cluster.contents(kA);
  cluster.wait(30ms);
  cluster.hide(kHolder, {kA, kB});
  cluster.roll_back_unseen(kA, old);
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LT(cluster.reset_at(kHolder).value_or(cluster.now()), call.returned);
}

// S950. The judge shares one disk with the holder, and restarts after the proof of the expiry.
TEST(LongWaits, ForAVerdictOutlastTheJudgesDaemon) {
  Stage cluster({.hosts = 2});
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(1min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
  cluster.kill_host(kHolder);
  cluster.wait(50s);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 2min), granted());
}

// The array may also have died a moment before, when the pulses still named it.
TEST(Returns, RideOutAWholeStallThoughOneArrayNeverComesBack) {
  for (Duration before = 0s; before < 9s; before += 400ms) {
    Stage cluster;
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.stall({kC}, kForGood);
    cluster.wait(before);
    cluster.stall({kA, kB}, 30s);
    cluster.wait(36s);
    cluster.stall({kA, kB}, 30s);
    cluster.wait(2min);
    EXPECT_EQ(cluster.resets(), 0) << to_seconds(before);
  }
}

// S951. Rare pulses take longer to stand, and a far disk makes each renewal slower.
TEST(Returns, RideItOutWithRareRenewalsOrAFarDisk) {
  for (Duration phase = 0s; phase < 10s; phase += 1900ms) {
    Stage rare({.timers = kRareRenewals});
    rare.stall({kB}, 1min + phase + 24s);
    rare.wait(1min + phase);
    rare.stall({kC}, kForGood);
    rare.wait(3min);
    EXPECT_EQ(rare.resets(), 0) << to_seconds(phase);

    Stage far;
    far.slow({kC}, {.latency = 600ms}, kForGood);
    far.wait(4min + phase);
    far.cut(far.world.all_hosts(), {kA, kC}, Cut::kErrors, 29800ms);
    far.cut(far.world.all_hosts(), {kB}, Cut::kErrors, kForGood);
    far.wait(2min);
    EXPECT_EQ(far.resets(), 0) << to_seconds(phase);
  }
}

TEST(Returns, RideItOutOnAnotherMajorityAndThroughAReload) {
  Stage cluster;
  cluster.wait(1min);
  cluster.stall({kB}, 1min + 30s);
  cluster.wait(1min);
  cluster.stall({kC}, kForGood);
  cluster.wait(30500ms);
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
