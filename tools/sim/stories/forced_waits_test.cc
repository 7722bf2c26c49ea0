// Safety can force a wait of a fence time. It holds up no more than it must, and says when it ends.

#include <regex>

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// A request that waits for as long as it was told is granted, and not much sooner.
void expect_a_true_forecast(Stage& cluster, const std::string& lease) {
  const std::string reason = cluster.acquire(kRival, lease).reason;
  std::smatch found;
  ASSERT_TRUE(std::regex_search(reason, found, std::regex("about (\\d+) s are left"))) << reason;
  const std::chrono::seconds left(std::stoi(found[1]));
  const Instant told = cluster.now();
  EXPECT_THAT(cluster.acquire(kRival, lease, left + 1s), granted());
  EXPECT_NEAR(to_seconds(cluster.now() - told), to_seconds(left), 3);
}

// T424.
TEST(ForcedWaits, AreForecastAfterAPowerLoss) {
  Stage cluster;
  const HostId id = cluster.unused_id();
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.world.start(kRival, {.host_id = id});
  cluster.wait(1s);
  expect_a_true_forecast(cluster, "vm");
}

// Q3 and U20.
TEST(ForcedWaits, AreForecastAfterADeathNearAnOutage) {
  for (const uint32_t disks : {1, 3}) {
    Stage cluster({.disks = disks});
    cluster.wait(1min);
    cluster.kill_host(kHolder);
    for (const DiskNumber disk : cluster.world.all_disks()) cluster.crash_disk(disk, 1ms, 8s);
    cluster.wait(9s);
    expect_a_true_forecast(cluster, "vm");
  }
}

// P5.
TEST(ForcedWaits, AreForecastWhenASecondArrayRestarts) {
  Stage cluster;
  cluster.kill_disk(kA);
  cluster.wait(2min);
  cluster.crash_disk(kB, 1ms, 500ms);
  cluster.wait(2s);
  expect_a_true_forecast(cluster, image_on(kC));
}

// K103. Neither peer can renew without B, so a host that has joined must need no word of theirs.
TEST(ForcedWaits, HoldUpNoRepairByANewcomer) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.wait(2min);
  cluster.world.start(kWitness);
  cluster.wait_for_claim(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness, 1s));
  cluster.swap_disk(kB, cluster.world.blank_disk());
  const Instant lost = cluster.now();
  cluster.wait(kReconnect);
  EXPECT_TRUE(cluster.repair(kWitness, kB));
  EXPECT_LT(cluster.now() - lost, 10s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

// K505.
TEST(ForcedWaits, DoNotBeginAgainAsTheSurvivorsRestartByTurns) {
  Stage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  cluster.kill_disk(kA);
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();
  for (const HostNumber host : {kRival, kWitness}) {
    cluster.wait(12s);
    cluster.kill_daemon(host, 10ms);
  }
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 2min), granted());
  EXPECT_LT(to_seconds(cluster.now() - died), to_seconds(kFailover + kRipe));
}

void expect_a_survivor_to_be_heard(uint32_t formatted_for) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    constexpr HostNumber kHosts = 20;
    World world({.seed = seed, .hosts = formatted_for});
    Story cluster(world);
    for (HostNumber host = 0; host < kHosts; ++host) world.start(host);
    cluster.wait(45s);
    std::vector<const Story::Call*> calls;
    for (HostNumber host = 1; host < kHosts; ++host) {
      cluster.kill_host(host);
      world.start(host);
      calls.push_back(&cluster.ask(host, std::to_string(host), 1min));
    }
    cluster.wait(8s);
    EXPECT_TRUE(std::ranges::all_of(calls, &Story::Call::granted)) << seed;
    EXPECT_THAT(cluster.failures(), testing::IsEmpty());
  }
}

// T701.
TEST(ForcedWaits, EndSoonBesideTheOnlyHostThatDidNotReboot) { expect_a_survivor_to_be_heard(300); }

// T805.
TEST(ForcedWaits, EndSoonBesideItWithACacheToo) { expect_a_survivor_to_be_heard(1000); }

// T600. No peer has one of the first IDs, whose vouchers a crowd listens for.
TEST(ForcedWaits, DoNotIncludeALoneJoinersForAnArrayThatIsDown) {
  Stage cluster({.hosts = 2, .grouping = kTinyGroups, .ids = 64});
  ASSERT_TRUE(cluster.layout().has_cache());
  cluster.reboot(kHolder, {.host_id = 50});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.kill_host(kRival);
  cluster.wait(1min);
  cluster.kill_disk(kA);
  cluster.wait(2min);
  cluster.world.start(kRival);
  EXPECT_TRUE(cluster.joins(kRival, 10s));
}

}  // namespace
}  // namespace tenure::sim
