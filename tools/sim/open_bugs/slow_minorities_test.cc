// K20: a ballot waits for every disk that has lately kept up, and not just for a majority.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

Duration time_to_acquire(Stage& stage) {
  const Instant asked = stage.now();
  const Story::Call& call = stage.ask(kHolder, image_on(kA));
  EXPECT_THAT(stage.await(call), granted());
  return call.returned - asked;
}

TEST(SlowMinorities, APausedArrayCostsNoWait) {
  Stage stage;
  stage.wait(2min);
  stage.stall({kB}, 7s);
  stage.wait(100ms);
  EXPECT_LT(to_seconds(time_to_acquire(stage)), 0.1);
}

TEST(SlowMinorities, AFarArrayCostsNoRoundTrip) {
  Stage stage;
  stage.slow({kB}, {.latency = 40ms}, kForGood);
  stage.wait(2min);
  EXPECT_LT(to_seconds(time_to_acquire(stage)), 0.04);
}

}  // namespace
}  // namespace tenure::sim
