// Drain checks that are too long for a lease to move in time.

#include "sim/stories/backlogs.h"

namespace tenure::sim {
namespace {

// W23. The host has two iSCSI sessions, and one of NFS 4.1 to each of two servers.
TEST(LongChecks, AFailoverTakesAboutAMinuteThoughAHostHasTwoNfsSessions) {
  Backlogs cluster(2304);
  cluster.set_depth(kHolder, 2 * 113 + 2 * 1024);
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.slow({kB}, {.latency = 600ms}, 10min);
  cluster.wait(10s);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();

  ASSERT_THAT(cluster.acquire(kRival, image, 5min), granted());
  EXPECT_LE((cluster.now() - died) / 1s, 65);
}

// W26.
TEST(LongChecks, AnEndedHoldersLeaseMovesWithinFiveSecondsOnSlowDisks) {
  Stage cluster;
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.slow({kA, kB, kC}, {.latency = 1s}, 10min);
  cluster.wait(10s);
  cluster.clients(kHolder).crash_holder(image);
  const Instant ended = cluster.now();

  ASSERT_THAT(cluster.acquire(kRival, image, 5min), granted());
  EXPECT_LT((cluster.now() - ended) / 1s, 5);
}

}  // namespace
}  // namespace tenure::sim
