// A judge hears only one of a host's disks, and that one hides the host's renewals.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class LoneWitness : public testing::Test {
 protected:
  LoneWitness() {
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kHolder, lease, 1min), granted());
  }

  Stage cluster;
  const std::string lease = image_on(kA);
};

TEST_F(LoneWitness, GivesNoVerdictWhileAPeerHearsMore) {
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  const Story::Call& call = cluster.ask(kRival, lease, 5min);
  cluster.await(call);
  EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned);
}

TEST_F(LoneWitness, TakesADeadHostsLeaseOnTime) {
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
}

TEST_F(LoneWitness, JudgesOnceThatPeerHasStoppedToo) {
  cluster.kill_host(kHolder);
  cluster.wait(30s);
  cluster.kill_host(kWitness);
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
}

}  // namespace
}  // namespace tenure::sim
