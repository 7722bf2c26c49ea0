// A receipt follows its grant, since a request can fail with a write on one disk.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(LateReceipt, OfARequestThatWasRefusedLeavesTheGuestListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 14s, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  EXPECT_TRUE(call->granted() || cluster.body(kWitness, "vm") == "x");
}

TEST(LateReceipt, OfARequestThatWasRefusedLeavesALeaseWithNoDefinitionListed) {
  LostStage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5s);
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 14s, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  EXPECT_TRUE(call->granted() || cluster.names(kWitness) == Names{"vm"});
}

// On slow disks a winner writes to the will while it waits for the drain.
TEST(LateReceipt, OfAWinnerThatDiesDuringTheDrainLeavesTheLeaseListed) {
  LostStage cluster({.speed = {.latency = 150ms}});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  cluster.wait(5s);
  const Range will = cluster.full_layout(kHolder).will(*cluster.id_of(kHolder));
  const Story::Call& call = cluster.ask(kRival, {.lease = "vm", .wait = 5min});
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  const Buffer before = cluster.contents(kA).read(will.first, 64);
  const auto has_written = [&] { return *cluster.contents(kA).read(will.first, 64) != *before; };
  ASSERT_TRUE(cluster.world.run_until(has_written, 2min, 10ms));
  cluster.wait(500ms);
  ASSERT_FALSE(call.granted());
  cluster.bury(kRival);
  cluster.wait(10s);
  EXPECT_EQ(cluster.names(kWitness), Names{"vm"});
}

// Or it could be given back over the next winner's.
TEST(LateReceipt, AnEarlyTrialEndsWithItsClaim) {
  LostStage cluster({.speed = {.latency = 150ms}});
  const std::string lease = image_on(kC);
  ASSERT_THAT(cluster.acquire(kHolder, lease, 1min), granted());
  cluster.wait(5s);
  const SectorNo will = cluster.full_layout(kHolder).will(*cluster.id_of(kHolder)).first;
  const auto await_write = [&](Range range, Duration limit) {
    const auto contents = [&] { return *cluster.contents(kA).read(range.first, range.count); };
    return cluster.world.run_until([&, before = contents()] { return contents() != before; }, limit,
                                   10ms);
  };
  const Story::Call& call = cluster.ask(kRival, {.lease = lease, .wait = 5min});
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  ASSERT_TRUE(await_write({will, 64}, 2min));
  const Buffer trial = cluster.contents(kA).read(will, 64);
  cluster.stall({kC}, 1min);
  ASSERT_TRUE(await_write({cluster.layout().record(*cluster.id_of(kRival))}, 20s));
  cluster.wait(500ms);
  ASSERT_FALSE(call.granted());
  EXPECT_TRUE(*cluster.contents(kA).read(will, 64) != *trial);
}

TEST(LateReceipt, ThatIsNeverWrittenLeavesNoOldDefinition) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  const SectorNo receipt = cluster.full_layout(kHolder).will(*cluster.id_of(kHolder)).first;
  cluster.bury(kHolder);
  cluster.fail_sectors({kRival}, {kA, kB, kC}, {receipt, 1}, 5min);
  ASSERT_THAT(cluster.acquire(kRival, "vm", 10s), granted());
  cluster.bury(kRival);
  for (const bool has_rescued : {false, true}) {
    const std::vector<LostLease> lost = cluster.list(kWitness);
    ASSERT_EQ(lost.size(), 1);
    EXPECT_EQ(lost[0].defined, Defined::kNone);
    EXPECT_EQ(cluster.body(kWitness, "vm"), "it has no definition");
    if (has_rescued) break;
    ASSERT_THAT(cluster.await(cluster.start_rescue(kWitness, lost[0])), granted());
    cluster.clients(kWitness).release("vm");
    cluster.wait(5s);
  }
}

TEST(LateReceipt, IsWrittenByTheNextDaemon) {
  for (Duration delay = 0us; delay < 3ms; delay += 300us) {
    LostStage cluster;
    cluster.run_guest(kHolder, "vm", "x");
    cluster.bury(kHolder);
    const Story::Call& call = cluster.ask(kRival, {.lease = "vm", .wait = 1min, .hold = 10s});
    ASSERT_TRUE(cluster.world.run_until([&] { return call.granted(); }, 1min, 50us));
    cluster.wait(delay);
    cluster.kill_daemon(kRival, 100ms);
    cluster.wait(1min);
    cluster.bury(kRival);
    EXPECT_THAT(cluster.names(kWitness), testing::IsEmpty()) << delay.count();
  }
}

}  // namespace
}  // namespace tenure::sim
