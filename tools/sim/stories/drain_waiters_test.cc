// While array C is down, a request that waits for it must keep out no request that does not, and
// must still end at its deadline. The image is on A.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct DrainWaiters : testing::Test {
  explicit DrainWaiters(Duration drain = kDrain)
      : stage({.hosts = 4, .timers = timers_with(drain)}) {
    stage.wait(2min);
  }

  static Timers timers_with(Duration drain) {
    Timers timers = *Timers::profile("default");
    timers.drain = drain;
    return timers;
  }
  Ask mapped(Duration wait = {}) const {
    return {.lease = lease, .wait = wait, .write_every = 500ms};
  }
  Ask unmapped(Duration wait = {}) const {
    return {.lease = lease, .wait = wait, .write_every = 500ms, .names_disk = false};
  }
  static Ask reader(Ask ask) {
    ask.shared = true;
    return ask;
  }
  AcquireResult get(HostNumber host, Ask ask) {
    return stage.await(stage.ask(host, std::move(ask)));
  }

  static constexpr HostNumber kFourth = 3;
  Stage stage;
  const std::string lease = image_on(kA);
};

struct PatientDrainWaiters : DrainWaiters {
  PatientDrainWaiters() : DrainWaiters(10s) {}
};

// A stalled array leaves its sessions up, so the holder's host cannot say that it has dropped them.
TEST_F(DrainWaiters, AWriterThatWaitsForALiveHostsDrainLetsAReaderPass) {
  ASSERT_THAT(get(kHolder, unmapped()), granted());
  stage.ask(kRival, unmapped(1h));
  stage.wait(1s);
  stage.stall({kC}, kForGood);
  stage.world.context().sessions.linger(kHolder, kC, [] { return false; }, [] {});
  stage.clients(kHolder).crash_holder(lease);
  stage.wait(1min);
  ASSERT_EQ(stage.view(kWitness, {lease}).leases.at(0).undrained, DiskSet().set(kC));

  EXPECT_THAT(get(kFourth, reader(mapped(10min))), granted());
}

TEST_F(DrainWaiters, AReaderThatWasPassedOverEndsAtItsDeadline) {
  ASSERT_THAT(get(kHolder, unmapped()), granted());
  stage.stall({kC}, 5min);
  stage.kill_host(kHolder);
  stage.wait(1min);
  const Story::Call& first = stage.ask(kRival, reader(unmapped(30s)));
  stage.wait(5s);
  ASSERT_THAT(get(kFourth, reader(mapped(5s))), granted());
  stage.ask(kRival, mapped(1h));

  stage.wait(1min);
  EXPECT_TRUE(first.result) << "it was to wait for 30 s";
  stage.wait(30min);
  EXPECT_TRUE(first.result) << "C has been back for 25 minutes, and only a reader has the lease";
}

// A ballot takes over a second here, which is well within "Slow disks" in docs/dev/safety.md.
// Without the second request, the first is granted 57 s after the death.
TEST_F(PatientDrainWaiters, OneWhoseDiskHasDrainedIsGrantedOnSlowDisksToo) {
  ASSERT_THAT(get(kHolder, unmapped()), granted());
  stage.stall({kC}, kForGood);
  stage.slow({kA, kB}, {.latency = 400ms}, 1h);
  const Story::Call& near = stage.ask(kRival, mapped(10min));
  stage.ask(kRival, unmapped(1h));
  stage.wait(20s);
  stage.kill_host(kHolder);
  EXPECT_THAT(stage.await(near), granted());
}

TEST_F(DrainWaiters, OneThatDoesNotWaitIsNotRefusedForAnothersDisks) {
  ASSERT_THAT(get(kHolder, unmapped()), granted());
  stage.stall({kC}, kForGood);
  stage.kill_host(kHolder);
  stage.wait(1min);
  stage.ask(kRival, unmapped());
  EXPECT_THAT(get(kRival, mapped()), granted());
}

TEST_F(DrainWaiters, TheEndedHoldersOwnHostIsGrantedIfItNeedsNoUndrainedDisk) {
  ASSERT_THAT(get(kHolder, unmapped()), granted());
  stage.stall({kC}, kForGood);
  stage.clients(kHolder).crash_holder(lease);
  stage.wait(1min);
  ASSERT_THAT(get(kRival, mapped()), granted());
  stage.release(kRival, lease);

  EXPECT_THAT(get(kHolder, mapped(10min)), granted());
}

TEST_F(DrainWaiters, APresenterOnTheEndedHoldersOwnHostHearsThatItIsTooLate) {
  const Generation first = get(kHolder, mapped()).generation;
  ASSERT_TRUE(stage.release(kHolder, lease));
  const Generation second = get(kHolder, unmapped()).generation;
  stage.stall({kC}, kForGood);
  stage.clients(kHolder).crash_holder(lease);
  stage.wait(1min);
  for (const Generation generation : {first, second}) {
    Ask late = unmapped(10min);
    late.presents = generation;
    EXPECT_THAT(get(kHolder, late), has_outcome(Outcome::kOutdated));
  }
}

// The host keeps its sessions to C, so the refusal says whose writes it waits for.
TEST_F(DrainWaiters, ARefusalNamesTheHolderThatEndedAndNoLaterOneThatReleased) {
  const Generation ended = get(kHolder, unmapped()).generation;
  stage.stall({kC}, kForGood);
  stage.world.context().sessions.linger(kHolder, kC, [] { return false; }, [] {});
  stage.clients(kHolder).crash_holder(lease);
  stage.wait(1min);
  ASSERT_THAT(get(kHolder, mapped()), granted());
  stage.clients(kHolder).release(lease);
  stage.wait(1s);

  const AcquireResult refusal = get(kRival, unmapped());
  ASSERT_THAT(refusal, busy());
  EXPECT_EQ(refusal.holder.value().generation, ended);
}

// A mapped holder on the host whose unmapped one has ended, with writes that may still land on C.
struct HolderOverStrays : DrainWaiters {
  HolderOverStrays() {
    EXPECT_THAT(get(kHolder, unmapped()), granted());
    stage.stall({kC}, 5min);
    c_returns = stage.now() + 5min;
    stage.clients(kHolder).crash_holder(lease);
    stage.wait(1min);
    const AcquireResult result = get(kHolder, mapped());
    EXPECT_THAT(result, granted());
    generation = result.generation;
  }
  void offer() {
    stage.clients(kHolder).offer(lease, [](const auto& offer) { EXPECT_TRUE(offer); });
    stage.wait(1s);
  }
  Ask presenting(Ask ask) const {
    ask.presents = generation;
    return ask;
  }
  void expect_a_grant_once_c_is_back(HostNumber host, Ask ask) {
    const AcquireResult result = get(host, std::move(ask));
    EXPECT_THAT(result, granted());
    EXPECT_GT(result.generation, generation);
    EXPECT_GT(stage.now(), c_returns);
  }

  Instant c_returns{};
  Generation generation = 0;
};

TEST_F(HolderOverStrays, EndsNoDutyByItsRelease) {
  stage.clients(kHolder).release(lease);
  stage.wait(1s);
  EXPECT_THAT(get(kHolder, unmapped()), has_outcome(Outcome::kUnavailable));
  expect_a_grant_once_c_is_back(kRival, unmapped(10min));
}

TEST_F(HolderOverStrays, EndsNoDutyByItsHostsDeath) {
  stage.kill_host(kHolder);
  expect_a_grant_once_c_is_back(kRival, unmapped(10min));
}

TEST_F(HolderOverStrays, EndsNoDutyByAnOffer) {
  offer();
  expect_a_grant_once_c_is_back(kRival, presenting(unmapped(10min)));
}

TEST_F(HolderOverStrays, EndsNoDutyByClosingAnOffer) {
  offer();
  stage.clients(kHolder).close_offer(lease);
  EXPECT_THAT(get(kFourth, mapped(5s)), granted());
  ASSERT_TRUE(stage.release(kFourth, lease));
  expect_a_grant_once_c_is_back(kRival, unmapped(10min));
}

TEST_F(HolderOverStrays, TakesItsOfferBackAfterARestart) {
  offer();
  stage.kill_daemon(kHolder, 100ms);
  stage.wait(1min);
  EXPECT_THAT(get(kHolder, presenting(unmapped())), has_outcome(Outcome::kUnavailable));
  EXPECT_THAT(get(kHolder, presenting(mapped())), granted());
}

}  // namespace
}  // namespace tenure::sim
