// L25. A host with a real watchdog uses only disks that it can tell from their snapshots.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::Not;

class RealHosts : public Stage {
 public:
  explicit RealHosts(bool names_luns) : Stage({.hostility = {.names_luns = names_luns}}) {
    stop_all();
  }

  void stop_all() {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
  }
  // Returns why it does not join, if it says.
  std::string start(HostNumber host) {
    Boot& boot = world.start(host, {.demands_identities = true});
    return joins(host) ? "joined" : testing::PrintToString(boot.daemon().fatal_error());
  }
  bool maintains(MaintenanceOptions options) {
    stop_all();
    return Maintainer(world, kWitness, std::move(options)).await();
  }
  void rename_in_header(DiskNumber disk, std::string wwid) {
    Label label = decode_headers(*contents(disk).read(Layout::kHeaders.first, 2));
    label.wwid = std::move(wwid);
    contents(disk).write(Layout::kHeaders.first, *encode_headers(label).data);
  }
};

TEST(Identities, DisksWithNoWwidAreRefusedUntilTheClusterAllowsThem) {
  RealHosts cluster(false);
  cluster.wait(1min);
  const Storage copy = cluster.contents(kA);
  EXPECT_THAT(cluster.start(kHolder), HasSubstr("tenure maintain --allow-no-wwid"));
  EXPECT_TRUE(cluster.contents(kA).same_contents(copy));

  ASSERT_TRUE(cluster.maintains({.allows_no_wwid = true}));
  EXPECT_EQ(cluster.start(kHolder), "joined");
  ASSERT_TRUE(cluster.maintains({}));
  EXPECT_EQ(cluster.start(kHolder), "joined");
  ASSERT_TRUE(cluster.maintains({.allows_no_wwid = false}));
  EXPECT_THAT(cluster.start(kHolder), HasSubstr("has no WWID"));
}

// As if it was written from a machine that sees no WWID, or one of another kind.
TEST(Identities, AHeaderThatDoesNotNameTheLunIsRefusedUntilAMaintenance) {
  for (const std::string wwid : {"", "eui.0123"}) {
    RealHosts cluster(true);
    for (const DiskNumber disk : {kA, kB}) cluster.rename_in_header(disk, wwid);
    EXPECT_THAT(cluster.start(kHolder), HasSubstr("so it may be a snapshot"));
    ASSERT_TRUE(cluster.maintains({}));
    EXPECT_EQ(cluster.start(kHolder), "joined");
  }
}

// The image stays on the old array, which no drain check would reach any more.
TEST(Identities, ACopyOnAnotherArrayPassesNoDrainCheckForTheOldOne) {
  for (const bool header_names_the_lun : {true, false}) {
    RealHosts cluster(true);
    for (const HostNumber host : {kHolder, kRival}) ASSERT_EQ(cluster.start(host), "joined");
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC), 1min), granted());
    if (!header_names_the_lun) cluster.rename_in_header(kC, "");
    cluster.swap_disk(kC, cluster.contents(kC));
    cluster.world.array(kC).relink();
    cluster.wait(2min);
    cluster.kill_host(kHolder);
    EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 5min), Not(granted()));
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 1min), granted());
    EXPECT_EQ(cluster.state_of(kC, kRival), DiskState::kForeign);
  }
}

TEST(Identities, AreStillDemandedAfterARestartOfTheDaemon) {
  RealHosts cluster(true);
  ASSERT_EQ(cluster.start(kHolder), "joined");
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(5s);
  cluster.rename_in_header(kC, "");
  cluster.swap_disk(kC, cluster.contents(kC));
  cluster.wait(1min);
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kForeign);
}

}  // namespace
}  // namespace tenure::sim
