// A guest drains while it still runs, so that its handover need not.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class CleanOffers : public testing::Test {
 protected:
  // For that long, the guest's writes fail and stay in the array.
  void fail_writes() {
    cluster.cut({kHolder}, {kB}, Cut::kErrorsThatLand, 100ms);
    cluster.wait(300ms);
  }
  AcquireResult migrate(DiskSet more_disks = {}) {
    cluster.clients(kHolder).offer(image, [](const std::optional<Ask>&) {});
    Ask present = guest;
    present.presents = generation;
    present.more_disks = more_disks;
    return cluster.await(cluster.ask(kRival, present));
  }

  Stage cluster{{.hostility = kHostile}};
  const std::string image = image_on(kB);
  const Ask guest{.lease = image, .wait = 1min, .write_every = 10ms};
  const Generation generation = cluster.await(cluster.ask(kHolder, guest)).generation;
};

TEST_F(CleanOffers, AGuestThatHasDrainedAheadMovesAtOnce) {
  cluster.clients(kHolder).prepare_to_leave(image);
  cluster.wait(5s);
  const Instant stopped = cluster.now();
  const AcquireResult arrived = migrate();
  EXPECT_THAT(arrived, granted());
  EXPECT_TRUE(arrived.clean);
  EXPECT_LT(cluster.now() - stopped, 50ms);
}

TEST_F(CleanOffers, NoOtherOfferIsClean) {
  const AcquireResult arrived = migrate();
  EXPECT_THAT(arrived, granted());
  EXPECT_FALSE(arrived.clean);
}

TEST_F(CleanOffers, NorIsOneForATakerThatNamesMoreDisks) {
  cluster.clients(kHolder).prepare_to_leave(image);
  cluster.wait(5s);
  const AcquireResult arrived = migrate(DiskSet().set(kC));
  EXPECT_THAT(arrived, granted());
  EXPECT_FALSE(arrived.clean);
}

TEST_F(CleanOffers, AWriteThatFailedBeforeTheWatchEndsFirst) {
  fail_writes();
  cluster.clients(kHolder).prepare_to_leave(image);
  cluster.wait(10ms);
  EXPECT_TRUE(migrate().clean);
}

TEST_F(CleanOffers, SoDoesOneThatABrokenPathHasSentTwice) {
  cluster.clients(kHolder).prepare_to_leave(image, true);
  cluster.wait(5s);
  fail_writes();
  EXPECT_TRUE(migrate().clean);
}

// An offer would wait by itself, but a guest's other offers would open without it.
TEST_F(CleanOffers, NoneIsMadeUntilThen) {
  cluster.clients(kHolder).prepare_to_leave(image, true);
  cluster.wait(5s);
  fail_writes();
  cluster.clients(kHolder).offer(image, [](const std::optional<Ask>&) {});
  cluster.wait(1s);
  EXPECT_TRUE(cluster.clients(kHolder).offers().empty());
}

}  // namespace
}  // namespace tenure::sim
