// A dead host's last record is on no disk that can be read, and only the board tells of it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr Duration kStall = 10min;

// The holder dies with its image writes queued on A. Its record is on A, and bad on B. A rival that
// never saw it waits for the lease.
struct HiddenHolder : testing::Test {
  HiddenHolder() {
    cluster.wait(2min);
    cluster.hide(kHolder, {kC}, 10s);
    cluster.acquire(kHolder, image_on(kA));
    cluster.stall({kA}, kStall);
    stall_ends = cluster.now() + kStall;
    cluster.wait(1s);
    cluster.kill_host(kHolder);
    cluster.wait(1min);
    cluster.corrupt(kB, cluster.layout().record(id));
    cluster.reboot(kRival, {.host_id = spare_id});
    EXPECT_TRUE(cluster.joins(kRival));
    waiting = &cluster.ask(kRival, image_on(kA), 1h);
    cluster.wait(10s);
  }

  void expect_grant_after_drain() {
    EXPECT_THAT(cluster.await(*waiting), granted());
    EXPECT_GE(waiting->returned, stall_ends + kQuickestDrain);
  }

  Stage cluster{{.hostility = kHostile}};
  const HostId id = cluster.id_of(kHolder).value();
  const HostId spare_id = cluster.unused_id();
  Instant stall_ends{};
  const Story::Call* waiting = nullptr;
};

TEST_F(HiddenHolder, IsStillDrainedForWhenItsRecordComesToLight) { expect_grant_after_drain(); }

TEST_F(HiddenHolder, IsStillDrainedForWhenItsIdIsUsedAgain) {
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  expect_grant_after_drain();
}

}  // namespace
}  // namespace tenure::sim
