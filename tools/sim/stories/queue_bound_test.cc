// W20. A host that could leave more writes behind than a drain check outlasts is granted nothing.

#include "sim/stories/backlogs.h"

namespace tenure::sim {
namespace {

TEST(QueueBound, AHostThatExceedsItDoesNotJoin) {
  Backlogs cluster;
  cluster.reboot(kHolder);
  cluster.set_depth(kHolder, 257);
  EXPECT_FALSE(cluster.joins(kHolder));

  cluster.reboot(kHolder);
  cluster.set_depth(kHolder, 256);
  EXPECT_TRUE(cluster.joins(kHolder));
}

TEST(QueueBound, AHostThatComesToExceedItKeepsItsLeasesAndGetsNoMore) {
  Backlogs cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "old"), granted());
  cluster.set_depth(kHolder, 1000);
  const AcquireResult result = cluster.acquire(kHolder, "new", 1min);
  EXPECT_THAT(result, has_outcome(Outcome::kRefused));
  EXPECT_THAT(result.reason, HasSubstr("tenure maintain --queue 1024"));
  EXPECT_EQ(cluster.state_of(kB, kHolder), DiskState::kDegraded);

  cluster.wait(5min);
  EXPECT_EQ(cluster.resets(), 0);
  EXPECT_THAT(cluster.acquire(kRival, "old"), busy());
  cluster.set_depth(kHolder, 226);
  EXPECT_THAT(cluster.acquire(kHolder, "new"), granted());
}

TEST(QueueBound, SoItIsForARequestThatWasWaiting) {
  Backlogs cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  const Story::Call& call = cluster.ask(kRival, "vm", 1min);
  cluster.wait(5s);
  cluster.set_depth(kRival, 1000);
  cluster.release(kHolder, "vm");
  EXPECT_THAT(cluster.await(call), has_outcome(Outcome::kRefused));
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 1s), granted());
}

TEST(QueueBound, APausedGuestMayStillResumeWhereItIs) {
  Backlogs cluster;
  const Generation offered = cluster.acquire(kHolder, "vm").generation;
  cluster.clients(kHolder).offer("vm", [](const std::optional<Ask>&) {});
  cluster.wait(1s);
  for (const HostNumber host : {kHolder, kRival}) cluster.set_depth(host, 1000);
  const Ask present{.lease = "vm", .wait = 5s, .presents = offered};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, present)), has_outcome(Outcome::kRefused));
  EXPECT_THAT(cluster.await(cluster.ask(kHolder, present)), granted());
}

}  // namespace
}  // namespace tenure::sim
