// K17: hosts that could not compare every disk want a drain check of the one that is down.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BlindForGood, ANewNameIsGrantedWithTheDefaultImageDisks) {
  Stage stage;
  stage.wait(2min);
  stage.kill_disk(kA);
  stage.wait(5s);
  stage.crash_disk(kB, 10ms, 500ms);
  EXPECT_THAT(stage.await(stage.ask(kRival, {.lease = "new", .wait = 5min, .names_disk = false})),
              granted());
}

}  // namespace
}  // namespace tenure::sim
