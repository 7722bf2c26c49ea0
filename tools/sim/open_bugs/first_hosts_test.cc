// What the wait before a claim does not cover.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class OlderCopies : public testing::Test {
 protected:
  void take_copies() {
    copies = {cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  }
  void expect_the_holder_to_be_outlasted() {
    for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
    cluster.hide(kHolder, {kA, kB, kC});
    cluster.wait(1s);
    cluster.world.start(kRival);
    cluster.acquire(kRival, "vm", 3min);
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }

  Stage cluster{{.hosts = 2, .hostility = kHostile}};
  std::vector<Storage> copies;
};

// T801.
TEST_F(OlderCopies, HideNoHostThatIgnoredTheHeadStart) {
  for (const HostNumber host : {kHolder, kRival}) cluster.kill_host(host);
  ASSERT_TRUE(Maintainer(cluster.world, kRival, {}).await());
  take_copies();
  const auto kept = std::exchange(cluster.world.context().head_starts, {});
  cluster.world.start(kHolder);
  ASSERT_TRUE(cluster.world.with_no_wait_to_join([&] { return cluster.joins(kHolder); }));
  cluster.world.context().head_starts = kept;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  expect_the_holder_to_be_outlasted();
}

// R223. Neither peer can renew without B, so neither can end the witness's probation.
TEST(EarlyRepairs, WaitForNoProbation) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.wait(2min);
  cluster.world.start(kWitness);
  cluster.wait(100ms);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  const Instant lost = cluster.now();
  cluster.wait(kReconnect);
  EXPECT_TRUE(cluster.repair(kWitness, kB));
  EXPECT_LT(cluster.now() - lost, 10s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

// R222.
TEST(LoneSurvivors, AreSoonHeardByALargeFleetWithACache) {
  constexpr HostNumber kHosts = 270;
  World world({.hosts = 1000});
  Story cluster(world);
  for (HostNumber host = 0; host < kHosts; ++host) world.start(host);
  ASSERT_TRUE(world.run_until([&] { return world.members().size() == kHosts; }, 1min));
  cluster.wait(3s);
  for (HostNumber host = 1; host < kHosts; ++host) {
    cluster.kill_host(host);
    world.start(host);
  }
  cluster.wait(8s);
  EXPECT_EQ(world.members().size(), kHosts);
}

}  // namespace
}  // namespace tenure::sim
