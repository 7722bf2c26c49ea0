// F905. With the cache, a short rollback erases a grant's page and flag, and a later write covers
// up the loss of its record.

#include "sim/stories/hidden_holders.h"

namespace tenure::sim {
namespace {

TEST(LostFlags, HideNoGrantThatWasMadeUnderLeave) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Stage cluster({.seed = seed, .hosts = 24, .grouping = kTinyGroups});
    erase_a_page_and_its_flag(cluster);
    if (seed % 2 == 0) {
      cluster.wait(2500ms);
      cluster.kill_daemon(kHolder, 10ms);
    }
    cluster.hide(kRival, {kA});
    EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), testing::Not(granted())) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
