// A will that is over half full has no room for some of its items' trials.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

// The holder has died with "vm", which is such an item.
class NoTrial : public LostStage {
 public:
  NoTrial() {
    for (uint32_t number = 0; number < full_layout(kHolder).will_sectors / 3; ++number)
      ask(kHolder, {.lease = std::to_string(number), .wait = 1min});
    wait(1min);
    EXPECT_THAT(acquire(kHolder, "vm"), granted());
    wait(5s);
    bury(kHolder);
  }

  bool is_listed() { return std::ranges::count(names(kWitness), "vm") == 1; }
  AcquireResult rescue() {
    const std::vector<LostLease> lost = list(kRival);
    return await(start_rescue(kRival, *std::ranges::find(lost, "vm", &LostLease::name)));
  }
};

// Z20.
TEST(FullWill, KeepsALeaseListedWhoseRequestWasRefused) {
  for (const Duration outage : {Duration(14s), Duration(2min)}) {
    NoTrial cluster;
    const Story::Call* call = nullptr;
    cluster.stall_receipts(kRival, outage, [&] {
      cluster.world.array(kA).hold_sectors(kRival, {});
      call = &cluster.ask(kRival, "vm");
    });
    if (!call->granted()) {
      EXPECT_TRUE(cluster.is_listed());
    }
  }
}

TEST(FullWill, ListsNoLeaseThatIsHeldThoughItHasNoReceipt) {
  NoTrial cluster;
  cluster.hold_up(kRival, cluster.full_layout(kRival).wills());
  ASSERT_THAT(cluster.acquire(kRival, "vm"), granted());
  EXPECT_FALSE(cluster.is_listed());
  cluster.clients(kRival).release("vm");
  cluster.wait(3s);
  EXPECT_FALSE(cluster.is_listed());
  cluster.let_go(kRival);
  for (int looks = 0; looks < 20; ++looks) EXPECT_FALSE(cluster.is_listed());
}

TEST(FullWill, ListsALeaseAgainWhoseRescueFailed) {
  NoTrial cluster;
  ASSERT_THAT(cluster.rescue(), granted());
  cluster.wait(1min);
  EXPECT_FALSE(cluster.is_listed());
  cluster.release(kRival, "vm");
  EXPECT_TRUE(cluster.is_listed());
}

// R421.
TEST(FullWill, ThatLendsTheSlotOfAnOpenRescueLosesNoReceipt) {
  LostStage cluster({.hosts = 13});  // No host can fill the wills of a smaller one.
  const HostId id = *cluster.id_of(kHolder);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5s);
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
  cluster.reboot(kHolder, {.host_id = id});
  cluster.wait(1min);
  ASSERT_EQ(cluster.id_of(kHolder), id);
  const uint32_t too_many = cluster.full_layout(kHolder).will_sectors * 2 / 3;
  for (uint32_t number = 0; number < too_many; ++number)
    cluster.ask(kHolder, {.lease = std::to_string(number), .wait = 1min});
  cluster.wait(1min);
  cluster.bury(kHolder);
  for (uint32_t number = 0; number < too_many; ++number)
    cluster.ask(kWitness, {.lease = std::to_string(number), .wait = 1min, .hold = 1s});
  cluster.wait(1min);
  EXPECT_EQ(cluster.names(kWitness), Names{});
  cluster.release(kRival, "vm");
  EXPECT_EQ(cluster.names(kWitness), Names{"vm"});
}

TEST(FullWill, ThatHasLentNothingHearsOfARescueThatTheNextDaemonGivesBack) {
  LostStage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5s);
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
  cluster.kill_daemon(kRival, 1s);
  cluster.clients(kRival).release("vm");
  cluster.wait(1min);
  EXPECT_EQ(cluster.names(kWitness), Names{"vm"});
}

}  // namespace
}  // namespace tenure::sim
