// T793. A repair retires no disk that a host needs for its majority.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(NeededDisks, AreNotReplacedUnderAHostThatLacksAnother) {
  Stage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  cluster.wait(1min);
  cluster.hide(kHolder, {kB}, 3min);
  cluster.divert({kRival}, kC, cluster.world.blank_disk(), kForGood);
  cluster.world.array(kC).relink();
  cluster.wait(20s);
  const Result<> early = cluster.repair(kRival, kC, true);
  ASSERT_FALSE(early);
  EXPECT_THAT(early.error(), HasSubstr("needs the old disk 2"));

  cluster.wait(4min);
  EXPECT_TRUE(cluster.repair(kRival, kC, true));
  cluster.wait(2min);
  EXPECT_TRUE(cluster.up(kHolder));
}

// T902.
TEST(NeededDisks, NorUnderOneThatCanOnlyReadAnother) {
  for (const Cut cut : {Cut::kErrors, Cut::kLoseRequests}) {
    Stage cluster;
    cluster.wait(1min);
    cluster.world.array(kB).cut(kHolder, cut, Traffic::kWrites);
    cluster.divert({kRival}, kC, cluster.world.blank_disk(), kForGood);
    cluster.world.array(kC).relink();
    cluster.wait(20s);
    const Result<> repaired = cluster.repair(kRival, kC, true);
    ASSERT_FALSE(repaired);
    EXPECT_THAT(repaired.error(), HasSubstr("needs the old disk 2"));
    cluster.wait(2min);
    EXPECT_TRUE(cluster.up(kHolder));
  }
}

// T941.
TEST(NeededDisks, NorUnderOneWhosePathToAnotherIsTooSlow) {
  Stage cluster;
  cluster.wait(1min);
  cluster.slow({kB}, {.latency = 2500ms}, 10min);
  cluster.wait(2min);
  cluster.divert({kRival}, kC, cluster.world.blank_disk(), kForGood);
  cluster.world.array(kC).relink();
  cluster.wait(20s);
  const Result<> repaired = cluster.repair(kRival, kC, true);
  ASSERT_FALSE(repaired);
  EXPECT_THAT(repaired.error(), HasSubstr("needs the old disk 2"));
}

}  // namespace
}  // namespace tenure::sim
