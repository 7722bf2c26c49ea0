// journal/bugs/R273.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(StutteringHost, KeepsNoHealthyPeerFromAFreeLease) {
  Stage stage;
  const auto stutter = [&](int times) {
    for (; times > 0; --times) {
      stage.freeze(kRival, Part::kDaemon, 2100ms);
      stage.wait(3s);
    }
  };
  stutter(3);
  stage.stall({kC}, 5min);
  stage.ask(kRival, {.lease = image_on(kA), .wait = 1min, .hold = 1ms});
  stutter(2);
  const Story::Call& peer = stage.ask(kWitness, image_on(kA), 12s);
  stutter(5);
  EXPECT_TRUE(peer.granted());
}

}  // namespace
}  // namespace tenure::sim
