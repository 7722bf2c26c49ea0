// A record that no majority ever had is hidden once its one disk is lost.

#include "sim/stories/unsaved_record.h"

namespace tenure::sim {
namespace {

struct UnsavedRecordAndOffer : UnsavedRecord {
  void expect_rival_to_take_an_offer_of(HostNumber giver, Duration later) {
    const Generation generation = stage.acquire(giver, lease).generation;
    leave_it_and_lose_c(later);
    stage.clients(giver).offer(lease, [](const auto& offer) { EXPECT_TRUE(offer); });
    stage.wait(1s);
    EXPECT_THAT(
        stage.await(stage.ask(kRival, {.lease = lease, .wait = 5s, .presents = generation})),
        granted());
  }

  const std::string lease = image_on(kA);
};

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterHandover) {
  expect_rival_to_take_an_offer_of(kWitness, 30s);
}

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterTakeBack) {
  expect_rival_to_take_an_offer_of(kRival, 30s);
}

TEST_F(UnsavedRecordAndOffer, HoldsUpNoLaterHandoverOnceAnAuditHasPostedIt) {
  expect_rival_to_take_an_offer_of(kWitness, 5min);
}

}  // namespace
}  // namespace tenure::sim
