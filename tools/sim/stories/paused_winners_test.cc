// A request that stops once its ballot is won, while its caller takes an image.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct PausedWinner : testing::Test {
  PausedWinner() { stage.wait(1s); }

  static Stage& settled(Stage& stage) {
    stage.wait(2min);
    return stage;
  }

  Stage stage;
  const Story::Call& call =
      settled(stage).ask(kHolder, {.lease = "meta", .wait = 1min, .value = "x", .pause = 10s});
};

TEST_F(PausedWinner, GetsAGenerationFromAfterItsPause) {
  const Generation meanwhile = stage.acquire(kHolder, "image").generation;
  const Generation granted = stage.await(call).generation;
  EXPECT_GT(granted, meanwhile);
  stage.wait(1s);
  const LeaseStatus seen = stage.view(kWitness, {"meta"}).leases.at(0);
  EXPECT_EQ(seen.holder.value().generation, granted);
  EXPECT_EQ(seen.value, "x");
}

TEST_F(PausedWinner, KeepsRivalsOutAndIsNoHolder) {
  EXPECT_THAT(stage.acquire(kRival, "meta"), busy());
  EXPECT_EQ(stage.view(kWitness, {"meta"}).leases.at(0).state, LeaseStatus::State::kClaimed);
}

TEST_F(PausedWinner, LeavesNothingIfItIsCancelled) {
  stage.clients(kHolder).cancel(call.id);
  stage.wait(1s);
  EXPECT_THAT(stage.acquire(kRival, "meta"), granted());
}

}  // namespace
}  // namespace tenure::sim
