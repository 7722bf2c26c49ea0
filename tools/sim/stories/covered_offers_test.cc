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

// An unmapped holder has ended on the giver's host, and array C is down.
struct OfferOverStrays : testing::Test {
  OfferOverStrays() {
    stage.wait(2min);
    stage.await(stage.ask(kHolder, {.lease = name, .names_disk = false}));
    stage.stall({kC}, kForGood);
    stage.clients(kHolder).crash_holder(name);
    stage.wait(1min);
    generation = stage.await(stage.ask(kHolder, {.lease = name, .value = "7:0"})).generation;
  }

  bool offer_returns() {
    stage.clients(kHolder).offer(name, [this](const std::optional<Ask>&) { returned = true; });
    return stage.world.run_until([this] { return returned; }, 5s);
  }
  LeaseStatus first_news() {
    stage.clients(kWitness).watch(name);
    stage.wait(5s);
    return stage.clients(kWitness).watches().at(name).log.last().value();
  }

  bool returned = false;
  Stage stage;
  const std::string name = image_on(kA);
  Generation generation = 0;
};

// L19.
TEST_F(OfferOverStrays, ShowsInStatusOnEveryHost) {
  ASSERT_TRUE(offer_returns());
  for (const HostNumber host : {kHolder, kWitness}) {
    const LeaseStatus lease = stage.view(host, {name}).leases.at(0);
    EXPECT_EQ(lease.state, State::kOffered);
    EXPECT_EQ(lease.holder.value_or(Holder()).generation, generation);
    EXPECT_THAT(lease.waits_for, HasSubstr("earlier writes"));
  }
}

// L24.
TEST_F(OfferOverStrays, ShowsToAWatch) {
  ASSERT_TRUE(offer_returns());
  EXPECT_EQ(first_news().state, State::kOffered);
}

TEST(OfferThatAwaitsItsGiversWrites, KeepsItsValueUntilItIsMade) {
  Stage stage;
  const std::string name = image_on(kA);
  ASSERT_THAT(stage.await(stage.ask(kHolder, {.lease = name, .value = "7:0"})), granted());
  stage.wait(1s);
  stage.world.boot(kHolder)->daemon().break_a_path(kA);
  stage.stall({kA}, 1min);
  stage.clients(kHolder).offer(name, [](const std::optional<Ask>&) {});
  stage.wait(5s);
  stage.clients(kWitness).watch(name);
  stage.wait(5s);
  const LeaseStatus news = stage.clients(kWitness).watches().at(name).log.last().value();
  EXPECT_FALSE(news.offered);
  EXPECT_EQ(news.value, "7:0");
}

}  // namespace
}  // namespace tenure::sim
