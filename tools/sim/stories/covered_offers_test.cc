// A host has one entry for a lease, so a presenter on the giver's host claims in the offer's place.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using State = LeaseStatus::State;

constexpr uint32_t kGiversPid = 70;
constexpr uint32_t kPresentersPid = 80;

// The parameter is what the presenter adds to the generation that is on offer.
struct CoveredOffer : testing::TestWithParam<int> {
  CoveredOffer() {
    generation = stage.await(stage.ask(kHolder, {.lease = "vm", .pid = kGiversPid})).generation;
    stage.clients(kHolder).offer("vm", [](const std::optional<Ask>&) {});
    stage.wait(2s);
  }

  const Story::Call& present() {
    return stage.ask(kHolder,
                     {.lease = "vm", .presents = generation + GetParam(), .pid = kPresentersPid});
  }
  void expect_the_offer() {
    const LeaseStatus lease = stage.view(kWitness, {"vm"}).leases.at(0);
    EXPECT_EQ(lease.state, State::kOffered);
    EXPECT_EQ(lease.holder.value_or(Holder()).generation, generation);
    EXPECT_EQ(lease.holder.value_or(Holder()).pid, kGiversPid);
  }

  Stage stage{{.speed = {.latency = 20ms}}};
  Generation generation = 0;
};
INSTANTIATE_TEST_SUITE_P(Presenters, CoveredOffer, testing::Values(-1, 0, 1));

TEST_P(CoveredOffer, ShowsInStatusUntilTheBallotIsWon) {
  const Story::Call& call = present();
  stage.upon(kHolder, {Moment::kWriteLanded, 6}, [&] { stage.freeze(kHolder, Part::kDaemon, 3s); });
  expect_the_offer();
  const bool takes_back = GetParam() == 0;
  EXPECT_THAT(stage.await(call), has_outcome(takes_back ? Outcome::kGranted : Outcome::kOutdated));
  // The grant's generation is on the disks before it returns.
  EXPECT_EQ(stage.view(kWitness, {"vm"}).leases.at(0).offered, !takes_back);
}

TEST_P(CoveredOffer, IsStillTheGiversOnceThePresenterHasGone) {
  const Story::Call& call = present();
  stage.wait(10ms);
  stage.clients(kHolder).cancel(call.id);
  stage.wait(1s);
  expect_the_offer();
}

TEST_P(CoveredOffer, IsStillTheGiversAfterItsDaemonDiesInTheBallot) {
  const Story::Call& call = present();
  stage.wait(10ms);
  stage.kill_daemon(kHolder, 500ms);
  stage.clients(kHolder).cancel(call.id);
  stage.wait(5s);
  expect_the_offer();
}

// L19: an unmapped holder has ended there, and array C is down.
TEST(OfferOverStrays, ShowsInStatusOnEveryHost) {
  Stage stage;
  const std::string name = image_on(kA);
  stage.wait(2min);
  stage.await(stage.ask(kHolder, {.lease = name, .names_disk = false}));
  stage.stall({kC}, kForGood);
  stage.clients(kHolder).crash_holder(name);
  stage.wait(1min);
  const Generation generation = stage.acquire(kHolder, name).generation;
  bool returned = false;
  stage.clients(kHolder).offer(name, [&](const std::optional<Ask>&) { returned = true; });
  ASSERT_TRUE(stage.world.run_until([&] { return returned; }, 5s));
  for (const HostNumber host : {kHolder, kWitness}) {
    const LeaseStatus lease = stage.view(host, {name}).leases.at(0);
    EXPECT_EQ(lease.state, State::kOffered);
    EXPECT_EQ(lease.holder.value_or(Holder()).generation, generation);
    EXPECT_THAT(lease.waits_for, HasSubstr("earlier writes"));
  }
}

}  // namespace
}  // namespace tenure::sim
