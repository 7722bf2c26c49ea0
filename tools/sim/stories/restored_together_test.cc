// K6. The stage fails any grant that overlaps another, or comes while an old write can land.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

using testing::Not;

INSTANTIATE_TEST_SUITE_P(Disks, RestoredTogether, testing::Values(1, 3, 5));

// The rival has lost no write of its own, so nothing shows it that the disks are old.
TEST_P(RestoredTogether, AHolderKeepsALeaseThatTheCopiesLack) {
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore();
  EXPECT_THAT(ask(kRival, {.wait = 3min}), Not(granted()));
  EXPECT_FALSE(cluster.reset_at(kHolder));
  cluster.release(kHolder, "vm");
  EXPECT_THAT(ask(kRival, {.wait = 10s}), granted());
}

TEST_P(RestoredTogether, SoDoesAReader) {
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  ASSERT_THAT(ask(kHolder, {.shared = true}), granted());
  restore();
  EXPECT_THAT(ask(kRival, {.wait = 3min}), Not(granted()));
}

TEST_P(RestoredTogether, AnOfferThatWasTakenBackIsNotTakenAgain) {
  const Generation offered = ask(kHolder, {}).generation;
  cluster.clients(kHolder).offer("vm", [](const std::optional<Ask>&) {});
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  ASSERT_THAT(ask(kHolder, {.presents = offered}), granted());
  restore();
  EXPECT_THAT(ask(kRival, {.wait = 3min, .presents = offered}), Not(granted()));
}

TEST_P(RestoredTogether, ADeadHoldersLeaseMovesOnceItsWritesHaveEnded) {
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  const AcquireResult first = ask(kHolder, {.write_every = 100ms});
  ASSERT_THAT(first, granted());
  restore(kForGood);
  const Instant restored = cluster.now();
  EXPECT_GT(ask(kRival, {.wait = 3min, .write_every = 100ms}).generation, first.generation);
  EXPECT_LT(cluster.now() - restored, 1min);
}

// The rival has not seen those pulses either.
TEST_P(RestoredTogether, AHolderWhoseLastPulsesAreLostIsResetFirst) {
  ASSERT_THAT(ask(kHolder, {.write_every = 100ms}), granted());
  const Story::Call& call = cluster.ask(kRival, "vm", 3min);
  cluster.wait(5s);
  cluster.hide(kRival, cluster.world.all_disks(), 10s);
  cluster.wait(50ms);
  take_copies();
  cluster.wait(9s);
  restore(kForGood);
  EXPECT_THAT(cluster.await(call), granted());
}

// The rival finds its own pulses lost.
TEST_P(RestoredTogether, SoDoesThatOfAHolderThatNoCopyShows) {
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  take_copies();
  cluster.wait(5s);
  cluster.world.start(kHolder);
  cluster.wait_for_claim(kHolder);
  if (GetParam() == 1) ASSERT_TRUE(cluster.joins(kHolder));
  cluster.hide(kRival, cluster.world.all_disks(), 5s);
  ASSERT_THAT(ask(kHolder, {.wait = 4s, .write_every = 100ms}), granted());
  cluster.wait(1s);
  // The holder goes on writing to its image, where its last writes are held.
  const Range own = Range::between(Layout::kHeaders.first, cluster.layout().sectors());
  cluster.fail_sectors({kHolder}, cluster.world.all_disks(), own, kForGood, Traffic::kAll);
  restore(0s);
  cluster.wait(20s);
  cluster.cut({kHolder}, cluster.world.all_disks(), Cut::kHoldRequests, kForGood);
  EXPECT_THAT(ask(kRival, {.wait = 5min, .write_every = 100ms}), granted());
}

// With several disks, such a rival is Q1.
class OnlyDiskRestored : public RestoredTogether {};
INSTANTIATE_TEST_SUITE_P(Disks, OnlyDiskRestored, testing::Values(1));

TEST_P(OnlyDiskRestored, ARivalThatHasJustStartedWaitsToo) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  cluster.wait(1min);
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore();
  cluster.world.start(kRival);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), Not(granted()));
  EXPECT_FALSE(cluster.reset_at(kHolder));
  EXPECT_TRUE(cluster.id_of(kRival));
}

// The copies show only the holder's last life, and its new ID as free.
TEST_P(OnlyDiskRestored, AnIdThatTheCopiesShowAsFreeIsNotTakenTwice) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  const HostId id = cluster.unused_id();
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(1min);
  restore();
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_FALSE(cluster.joins(kRival, 3min));
  EXPECT_FALSE(cluster.reset_at(kHolder));
}

// The rival sends its last pulse again at once, and the disk may serve that before the read-back.
TEST(RestoredOnlyDisk, ShowsInARivalsPulseThoughThatIsSentAgain) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster{{.seed = seed,
                   .hosts = 2,
                   .disks = 1,
                   .timers = *Timers::custom(10s, 44s),
                   .hostility = kHostile}};
    cluster.kill_host(kHolder);
    cluster.wait(2min);
    const Storage copy = cluster.contents(kA);
    cluster.world.start(kHolder);
    ASSERT_TRUE(cluster.joins(kHolder));
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
    cluster.swap_disk(kA, copy);
    cluster.hide(kHolder, {kA}, 25s);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), Not(granted()));
  }
}

TEST_P(RestoredTogether, ARestartThatLosesNothingCostsAFewRenewals) {
  take_copies();
  restore(1ms);
  EXPECT_THAT(ask(kRival, {.wait = 4s}), granted());
}

// J7. The copy shows the rival's last life, so the rival waits a fence time.
TEST(RestoredOnlyDisk, AnUnseenHostsIdIsTakenOnlyOnceItsWritesHaveEnded) {
  Stage cluster{{.hosts = 2, .disks = 1, .hostility = kHostile}};
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  const Storage copy = cluster.contents(kA);
  const HostId id = cluster.unused_id();
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.kill_host(kRival);
  cluster.swap_disk(kA, copy);
  cluster.hide(kHolder, {kA});
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kRival));
}

// Y2. The first of the others never comes back, and the rest do only for a moment.
TEST(RestoredDisks, LetALoneSurvivorJudgeTheRest) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage stage({.seed = seed, .hosts = 4});
    stage.wait(1min);
    const std::vector<Storage> copies{stage.contents(kA), stage.contents(kB), stage.contents(kC)};
    stage.wait(5s);
    for (const DiskNumber disk : {kA, kB, kC}) {
      stage.begin_doubt(disk);
      stage.crash_disk(disk, 1ms, 6s);
      stage.contents(disk) = copies[disk];
    }
    Hosts doomed{0, 2, 3};
    std::ranges::sort(doomed, {}, [&](HostNumber host) { return stage.id_of(host); });
    stage.cut({doomed[0]}, {kA, kB, kC}, Cut::kErrors, kForGood);
    stage.cut({doomed[1], doomed[2]}, {kA, kB, kC}, Cut::kErrors, 9s);
    stage.wait(13s);
    for (const HostNumber host : doomed) stage.kill_host(host);
    EXPECT_THAT(stage.acquire(kRival, "vm", 3min), granted()) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
