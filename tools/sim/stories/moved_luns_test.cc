// An array gives a lock LUN's number to another LUN, and no connection breaks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

const Setup kOnLuns{.hostility = {.numbers_luns = true}};

TEST(MovedLuns, NoRenewalLandsOnTheOtherLun) {
  for (const uint8_t byte : {0x00, 0x5a}) {
    Stage cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    cluster.wait(1min);
    const Storage stranger = cluster.move_lun(kC, byte);
    cluster.wait(2min);

    EXPECT_TRUE(cluster.contents(kC).same_contents(stranger)) << "it was full of " << int{byte};
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA)), granted());
  }
}

// It is the host's first work since the move, at each phase of its renewals.
void expect_no_damage(Duration after, const std::function<void(Stage&)>& work) {
  for (Duration phase = 0s; phase < 10s; phase += 500ms) {
    Stage cluster(kOnLuns);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
    cluster.wait(1min + phase);
    const Storage stranger = cluster.move_lun(kC, 0x5a);
    cluster.wait(after);
    work(cluster);
    cluster.wait(30s);

    EXPECT_TRUE(cluster.contents(kC).same_contents(stranger)) << to_seconds(phase);
  }
}

TEST(MovedLuns, AClaimThatIsBegunASecondLaterMissesTheOtherLun) {
  expect_no_damage(1s, [](Stage& cluster) { cluster.acquire(kHolder, image_on(kB)); });
}

TEST(MovedLuns, SoDoesAReleaseAfter50Milliseconds) {
  expect_no_damage(50ms, [](Stage& cluster) { cluster.release(kHolder, image_on(kA)); });
}

TEST(MovedLuns, SoDoesADrainCheck) {
  expect_no_damage(50ms, [](Stage& cluster) {
    cluster.world.boot(kHolder)->daemon().node().drain_since(kNever - 1h, DiskSet().set(kC));
  });
}

// The gate must cost no renewal, and keep no claim standing.
TEST(MovedLuns, AHostThatHearsNoAnswerStillRenewsAndReleases) {
  Stage cluster(kOnLuns);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(890ms);
  // Once a lease is in its host's will, its release waits for an answer.
  const Story::Call& call = cluster.ask(kHolder, {.lease = "vm"});
  cluster.wait(10ms);
  ASSERT_TRUE(call.granted());
  cluster.cut({kHolder}, {kA, kB, kC}, Cut::kLoseReplies, 30s);
  cluster.release(kHolder, "vm", 1s);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
