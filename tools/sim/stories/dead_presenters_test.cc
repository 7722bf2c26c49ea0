// A presenter may ask before the offer is made. If its host dies with that claim on the disks, the
// claim must not say that it took a generation which was never on offer.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct DeadPresenter : testing::Test {
  DeadPresenter() {
    stage.wait(2min);
    term = stage.await(stage.campaign(kHolder, "e")).generation;
    stage.wait(1s);
    id = stage.id_of(kRival);
    // The claim lands, and the host dies before it has read the table and withdrawn.
    stage.cut({kRival}, {kA, kB, kC}, Cut::kHoldReplies, 1s);
    stage.ask(kRival, {.lease = "e", .wait = 1min, .election = true, .presents = term});
    stage.wait(500ms);
    stage.kill_host(kRival);
    stage.wait(2min);
  }
  void reuse_its_id() {
    stage.world.start(kRival, {.host_id = id});
    ASSERT_TRUE(stage.joins(kRival));
    stage.wait(10min);
    ASSERT_TRUE(stage.clients(kHolder).holdings().contains("e"));
  }

  Stage stage;
  Generation term = 0;
  std::optional<HostId> id;
};

TEST_F(DeadPresenter, NeverMakesStatusShowAHeldLeaseAsFree) {
  reuse_its_id();
  for (const HostNumber host : {kHolder, kRival, kWitness}) {
    const LeaseStatus lease = stage.view(host, {"e"}).leases.at(0);
    EXPECT_EQ(lease.state, LeaseStatus::State::kHeld) << "on host " << host;
    EXPECT_EQ(lease.holder.value_or(Holder()).generation, term);
    EXPECT_EQ(stage.view(host).leases.size(), 1);
  }
}

TEST_F(DeadPresenter, NeverMakesAWatchSayThatNobodyLeads) {
  stage.clients(kWitness).watch("e");
  stage.wait(1s);
  const std::optional<LeaseStatus>& told = stage.clients(kWitness).watches().at("e").log.last();
  ASSERT_TRUE(told && told->holder);
  reuse_its_id();
  EXPECT_TRUE(told->holder);
}

// The offer is made two minutes after the presenter's death, so it cannot have been taken.
TEST_F(DeadPresenter, DoesNotUseUpAnOfferThatIsMadeAfterItsVerdict) {
  stage.clients(kHolder).offer("e", [](const auto& offer) { EXPECT_TRUE(offer); });
  stage.wait(5s);
  EXPECT_EQ(stage.view(kWitness, {"e"}).leases.at(0).state, LeaseStatus::State::kOffered);
  const Ask back{.lease = "e", .wait = 1min, .election = true, .presents = term};
  EXPECT_THAT(stage.await(stage.ask(kHolder, back)), granted());
}

}  // namespace
}  // namespace tenure::sim
