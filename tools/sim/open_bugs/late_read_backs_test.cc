// journal/bugs/X91.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(LateReadBacks, ShowASilentRollbackWithinASecondInAnyPhase) {
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    Stage cluster({.seed = seed});
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
    cluster.wait(1500ms);
    cluster.begin_doubt(kA);
    cluster.contents(kA) = old;
    cluster.wait(1100ms);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), testing::Not(granted())) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
