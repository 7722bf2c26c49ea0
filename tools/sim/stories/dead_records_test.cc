// C1. A host dies, C is lost, and the host's record is bad on A.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class BadRecordsOfTheDead : public testing::Test {
 protected:
  void strike() {
    const HostId id = *cluster.id_of(kHolder);
    cluster.kill_host(kHolder);
    cluster.stall({kC}, 10min);
    cluster.contents(kA).spoil(cluster.layout().record(id));
  }

  Stage cluster{{.hosts = 4, .hostility = kHostile}};
};

TEST(BadRecords, OfAHostThatHasJustDiedHoldUpNoAcquire) {
  Stage cluster({.hosts = 4});
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);

  cluster.kill_disk(kC);
  cluster.contents(kA).spoil(cluster.layout().record(id));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 5min), granted());
}

TEST_F(BadRecordsOfTheDead, DelayNoFailoverAndHoldUpNoUnmappedLease) {
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  cluster.wait(1min);
  strike();
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), kFailover + 2 * kVerdictSlack), granted());
  EXPECT_THAT(cluster.await(cluster.ask(kRival, {.lease = "new", .names_disk = false})), granted());
}

// Only A's area shows the grant, and the holder's last write is queued at C.
TEST_F(BadRecordsOfTheDead, HideNoLastGrant) {
  cluster.wait(1min);
  const Layout layout = cluster.layout();
  cluster.hold_up(kHolder,
                  Range::between(layout.pulse(1, 0), layout.pulse(1, Layout::kPulseSlots)));
  cluster.hide(kHolder, {kB});
  {
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC), 5s), granted());
  }
  cluster.wait(100ms);  // No write that could mend the record is still in flight.
  strike();
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 1min), granted());
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1min), testing::Not(granted()));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 10min), granted());
}

}  // namespace
}  // namespace tenure::sim
