// F201. The only disk that two hosts share goes back, with no connection broken, before one
// of them has a pulse that it could miss.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(JoinerRollbacks, GiveNoIdToTwoHosts) {
  const ExpectedBreach bug{"both ran with host ID", "takes ID"};
  Stage cluster({.hosts = 2, .hostility = kHostile, .ids = 8});
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(100ms);
  cluster.world.start(kRival, {.host_id = id});

  cluster.wait_for_claim(kHolder);
  const Storage old = cluster.contents(kA);
  ASSERT_TRUE(cluster.world.run_until(
      [&] { return cluster.id_of(kHolder) || cluster.id_of(kRival); }, 5min, 100us));
  cluster.roll_back_unseen(kA, old);
  cluster.wait(2min);
}

}  // namespace
}  // namespace tenure::sim
