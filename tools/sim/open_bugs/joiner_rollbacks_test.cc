// F200, F201. The only disk that two hosts share goes back, with no connection broken, before one
// of them has a pulse that it could miss.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The rival trusts A, and is held up in its claim of an ID while the holder's claim ripens.
TEST(JoinerRollbacks, HideNoGrantFromAHostThatIsJoining) {
  Stage cluster({.hosts = 2, .hostility = kHostile, .ids = 8});
  cluster.wait(2min);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.hide(kRival, {kB});
  cluster.wait(1min);
  cluster.world.start(kRival);
  cluster.wait_for_claim(kRival);
  cluster.freeze(kRival, Part::kDaemon, 5s);

  cluster.hide(kHolder, {kC});
  const Storage old = cluster.contents(kA);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.wait(10ms);
  cluster.hide(kHolder, {kA});
  cluster.roll_back_unseen(kA, old);

  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
}

TEST(JoinerRollbacks, GiveNoIdToTwoHosts) {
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
