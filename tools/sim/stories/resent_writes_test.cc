// A path breaks, and multipath acknowledges a holder's write whose first copy is still in the
// array.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class ResentWrites : public testing::Test {
 protected:
  Instant break_a_path(DiskNumber disk) {
    cluster.wait(1s);
    cluster.world.boot(kHolder)->daemon().break_a_path(disk);
    cluster.wait(1ms);
    return cluster.now();
  }
  // How long the holder's release and the rival's grant take.
  Duration time_to_move() {
    const Instant began = cluster.now();
    cluster.clients(kHolder).release(image);
    EXPECT_THAT(cluster.acquire(kRival, image, 1min), granted());
    return cluster.now() - began;
  }

  Stage cluster;
  const std::string image = image_on(kB);
};

TEST_F(ResentWrites, AReleaseWaitsForADrainSinceThePathBroke) {
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  break_a_path(kB);
  EXPECT_GE(time_to_move(), kQuickestDrain);
}

TEST_F(ResentWrites, SoDoesAReaders) {
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = image, .shared = true})), granted());
  break_a_path(kB);
  EXPECT_GE(time_to_move(), kQuickestDrain);
}

TEST_F(ResentWrites, SoDoesAHandover) {
  const Generation generation = cluster.acquire(kHolder, image).generation;
  const Instant broke = break_a_path(kB);
  cluster.clients(kHolder).offer(image, [](const std::optional<Ask>& ask) { EXPECT_TRUE(ask); });
  cluster.wait(20ms);

  const Ask present{.lease = image, .wait = 1min, .presents = generation};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, present)), granted());
  EXPECT_GE(cluster.now() - broke, kQuickestDrain);
}

TEST_F(ResentWrites, AndATakeBack) {
  const Generation generation = cluster.acquire(kHolder, image).generation;
  const Instant broke = break_a_path(kB);
  cluster.clients(kHolder).offer(image, [](const std::optional<Ask>& ask) { EXPECT_TRUE(ask); });
  cluster.wait(20ms);

  const Ask present{.lease = image, .wait = 1min, .presents = generation};
  EXPECT_THAT(cluster.await(cluster.ask(kHolder, present)), granted());
  EXPECT_GE(cluster.now() - broke, kQuickestDrain);
}

TEST_F(ResentWrites, ABreakBeforeTheGrantOrToAnotherArrayCostsNothing) {
  break_a_path(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  break_a_path(kC);
  EXPECT_LT(time_to_move(), 1s);
}

}  // namespace
}  // namespace tenure::sim
