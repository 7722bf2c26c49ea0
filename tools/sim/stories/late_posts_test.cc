// A blind host claims no ID while somebody reaches a disk that has yet to be compared.

#include "sim/stories/lost_claim.h"
#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

TEST(LatePosts, LetNoBlindHostClaimAnEpochAgain) {
  for (const Duration latency : {31s, 30s, 20s, 10s, 5s}) {
    // With seed 4 the holder is too slow to join for the story to begin.
    for (const uint64_t seed : {1, 2, 3, 5}) {
      SCOPED_TRACE(fmt::format("{} s, seed {}", to_seconds(latency), seed));
      Stage cluster({.seed = seed});
      expect_a_new_epoch(cluster, [&] { cluster.slow({kA}, {.latency = latency}, 5min); });
    }
  }
}

// The rival has long been waiting for the ID, so its claim begins before it trusts B blind.
TEST(LatePosts, AreAwaitedByAHostThatGoesBlindDuringItsClaim) {
  for (Duration later = 1s; later < 40s; later += 4s) {
    SCOPED_TRACE(to_seconds(later));
    Stage cluster;
    const HostId id = cluster.id_of(kHolder).value();
    cluster.reboot(kRival, {.host_id = id});
    cluster.wait(2min);
    cluster.hide(kRival, {kA});
    cluster.freeze(kRival, Part::kDaemon, 2min + later);
    cluster.kill_host(kHolder);
    cluster.wait(2min);
    expect_a_new_epoch_of(id, cluster, [&] { cluster.slow({kA}, {.latency = 30s}, 5min); });
  }
}

TEST(LatePosts, AreAwaitedFromAPeerThatNeverSeesTheRestoredDisk) {
  Stage cluster({.timers = kRareRenewals});
  expect_a_new_epoch(cluster, [&] {
    cluster.hide(kWitness, {kB}, 5min);
    cluster.slow({kA}, {.latency = 10s}, 5min);
  });
}

TEST(LatePosts, AreAwaitedWhileTheirWritesFail) {
  Stage cluster;
  expect_a_new_epoch(
      cluster, [&] { cluster.fail_sectors({kWitness}, {kB, kC}, notice_pages(cluster), 5min); });
}

TEST(LatePosts, AreAwaitedWhileTheirWritesFailOnAPeerThatLacksTheRestoredDisk) {
  Stage cluster;
  cluster.hide(kWitness, {kB});
  expect_a_new_epoch(cluster,
                     [&] { cluster.fail_sectors({kWitness}, {kC}, notice_pages(cluster), 5min); });
}

TEST(LatePosts, ComeFromADiskThatStaysVerySlow) {
  Stage cluster;
  expect_a_new_epoch(cluster, [&] { cluster.slow({kA}, {.latency = 30s}, kForGood); });
}

TEST(LatePosts, AreNotNeededByAHostThatReachesTheSlowDisk) {
  Stage cluster;
  const auto hinder = [&] {
    cluster.kill_host(kWitness);
    cluster.slow({kA}, {.latency = 20s}, kForGood);
  };
  expect_a_new_epoch(cluster, hinder, {});
}

TEST(LatePosts, AreNotAwaitedForLongFromADiskThatHangsForEveryone) {
  Stage cluster;
  cluster.wait(1min);
  cluster.cut({kHolder, kRival, kWitness}, {kA}, Cut::kLoseRequests, kForGood);
  cluster.crash_disk(kB, 1ms, 100ms);
  cluster.reboot(kRival);
  EXPECT_TRUE(cluster.joins(kRival, 110s));
}

}  // namespace
}  // namespace tenure::sim
