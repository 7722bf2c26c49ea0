// A share is presented on the very host that has it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OwnShares, ArePresentedOnlyOnceTheyAreOffered) {
  Stage stage;
  Ask ask{.lease = "base", .shared = true};
  ask.presents = stage.await(stage.ask(kHolder, ask)).generation;
  stage.ask(kRival, "base", 1min);
  stage.wait(1s);
  ASSERT_THAT(stage.await(stage.ask(kHolder, ask)), busy());

  ask.wait = 1min;
  const Story::Call& early = stage.ask(kHolder, ask);
  stage.wait(5s);
  EXPECT_FALSE(early.result);
  stage.clients(kHolder).offer("base", [](const std::optional<Ask>&) {});
  EXPECT_THAT(stage.await(early), granted());
}

}  // namespace
}  // namespace tenure::sim
