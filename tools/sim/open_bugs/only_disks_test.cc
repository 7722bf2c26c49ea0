// Q3. A cluster's only disk restarts just before a dead host's expiry is proved.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OnlyDisk, DelaysNoFailoverPastAMinuteByARestart) {
  Stage cluster({.disks = 1});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();
  const Story::Call& call = cluster.ask(kRival, "vm", 5min);
  cluster.wait(30s);
  cluster.crash_disk(kA, 1ms, 500ms);

  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LT(to_seconds(call.returned - died), 60);
}

}  // namespace
}  // namespace tenure::sim
