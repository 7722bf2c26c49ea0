// An open offer of a share still says which of its image disks are disputed.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OfferedShare, OfADeadHostWaitsOnlyForTheImagesDisk) {
  Stage stage;
  const std::string image = image_on(kB);
  stage.wait(2min);
  for (const bool names_disk : {true, false}) {
    const Ask ask{.lease = image, .names_disk = names_disk, .shared = true};
    ASSERT_THAT(stage.await(stage.ask(kHolder, ask)), granted());
  }
  stage.clients(kHolder).offer(image, [](const std::optional<Ask>&) {});
  stage.wait(1s);
  stage.stall({kC}, kForGood);
  stage.kill_host(kHolder);
  EXPECT_THAT(stage.acquire(kRival, image, 5min), granted());
}

}  // namespace
}  // namespace tenure::sim
