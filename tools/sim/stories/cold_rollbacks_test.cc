// F202. The only disk that two starting hosts share goes back, with no connection broken.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Every host has left. The holder joins first, and the rollback erases every trace of it.
TEST(JoinerRollbacks, HideNoHostThatHasJoinedMeanwhile) {
  for (const Duration lead : {10s, 30s}) {
    Stage cluster({.hosts = 4, .hostility = kHostile});
    cluster.wait(2min);
    for (const HostNumber host : cluster.world.hosts_up()) cluster.world.boot(host)->stop();
    cluster.wait(10min);
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB}, 5min);
    cluster.world.start(kHolder, {.host_id = 6});
    cluster.wait(lead);
    cluster.world.start(kRival, {.host_id = 2});

    cluster.wait_for_claim(kHolder);
    cluster.freeze(kRival, Part::kDaemon, 8s);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 2min), granted());
    cluster.wait(10ms);
    cluster.hide(kHolder, {kA});
    cluster.roll_back_unseen(kA, old);

    ASSERT_TRUE(cluster.joins(kRival));
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
  }
}

}  // namespace
}  // namespace tenure::sim
