// P3: nothing says which array the holder writes to, and one of them is down.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(UnmappedLeases, MoveWhileAnotherArrayIsDown) {
  Stage stage;
  stage.wait(2min);
  const Ask ask{.lease = image_on(kA), .wait = 75s, .names_disk = false};
  stage.await(stage.ask(kHolder, ask));
  stage.kill_disk(kC);
  stage.kill_host(kHolder);
  EXPECT_THAT(stage.await(stage.ask(kRival, ask)), granted());
}

}  // namespace
}  // namespace tenure::sim
