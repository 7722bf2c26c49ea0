// L11: an unmapped holder has ended on a host that cannot drain array C. The image is on A.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct OwnStrays : testing::Test {
  OwnStrays() {
    stage.wait(2min);
    stage.await(stage.ask(kHolder, {.lease = lease, .names_disk = false}));
    stage.stall({kC}, kForGood);
    stage.clients(kHolder).crash_holder(lease);
    stage.wait(1min);
  }

  Stage stage;
  const std::string lease = image_on(kA);
};

TEST_F(OwnStrays, HoldUpNoReaderThatNeedsOtherDisks) {
  EXPECT_THAT(stage.await(stage.ask(kHolder, {.lease = lease, .wait = 1min, .shared = true})),
              granted());
}

TEST_F(OwnStrays, HoldUpNoHandoverThatNeedsOtherDisks) {
  const Generation generation = stage.acquire(kHolder, lease).generation;
  stage.clients(kHolder).offer(lease, [](const auto&) {});
  EXPECT_THAT(
      stage.await(stage.ask(kRival, {.lease = lease, .wait = 1min, .presents = generation})),
      granted());
}

}  // namespace
}  // namespace tenure::sim
