// K116, R301 and R302. With one disk away, a second mishap delays a verdict or a grant.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

TEST(TwoBadSlots, LetLeasesMoveWhileADiskIsLost) {
  Stage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.wait(2min);
  const std::array bad{slot_of(cluster, kHolder, 4), slot_of(cluster, kHolder, 5)};
  cluster.kill_disk(kA);
  cluster.kill_host(kHolder);
  cluster.wait(10ms);
  for (const SectorNo slot : bad) cluster.corrupt(kB, slot);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 10min), granted());
}

TEST(AHungArray, DelaysANewNameNoMoreThanADeadOne) {
  Stage cluster;
  cluster.wait(2min);
  cluster.stall({kA}, kForGood);
  cluster.wait(5s);
  cluster.crash_disk(kB, 10ms, 500ms);
  cluster.wait(500ms);
  const Instant asked = cluster.now();
  const Story::Call& call =
      cluster.ask(kRival, {.lease = "new", .wait = 5min, .names_disk = false});
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LT(to_seconds(call.returned - asked), to_seconds(kFailover + 5s));
}

// Half of the fleet dies, so as to include a host that watches the holder.
TEST(DeadWitnesses, DelayNoFailoverInALargeFleet) {
  constexpr HostNumber kHosts = 40;
  for (Duration later = 0s; later < 25s; later += 3s) {
    Stage cluster({.hosts = kHosts});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.hide(kHolder, {kB});
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    const Instant died = cluster.now();
    cluster.kill_host(kHolder);
    cluster.kill_disk(kA);
    const Story::Call& heir = cluster.ask(kRival, image_on(kC), 5min);
    cluster.wait(later);
    for (HostNumber host = kWitness; host < kHosts / 2; ++host) cluster.kill_host(host);

    ASSERT_THAT(cluster.await(heir), granted());
    EXPECT_LT(to_seconds(cluster.now() - died), to_seconds(kFailover)) << to_seconds(later);
  }
}

}  // namespace
}  // namespace tenure::sim
