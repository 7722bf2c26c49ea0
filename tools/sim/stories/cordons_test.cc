// What a cordon refuses, and what the list of cordons costs a host that follows it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class Cordoned : public Stage {
 public:
  explicit Cordoned(uint64_t seed = 1) : Stage({.seed = seed}) {
    reboot(kRival, {.follows_cordons = true});
    EXPECT_THAT(await(ask(kRival, {.lease = "base", .wait = 2min, .shared = true})), granted());
  }

  void cordon() {
    Daemon& daemon = world.boot(kRival)->daemon();
    const std::string name = view(kRival, {"base"}).leases.at(0).readers.at(0).host_name;
    daemon.process().run(
        [&] { daemon.node().set_cordon(name, true, [] { return true; }, [](const auto&) {}); });
    wait(5s);
  }
};

// K421.
TEST(Cordons, RefuseAWriterOfWhatTheHostSharesButNoFurtherReader) {
  Cordoned cluster;
  const Story::Call& early = cluster.ask(kRival, {.lease = "base", .wait = 1min});
  cluster.cordon();
  const Story::Call& late = cluster.ask(kRival, {.lease = "base", .wait = 1min});
  cluster.wait(1s);
  for (const Story::Call* writer : {&early, &late}) {
    ASSERT_TRUE(writer->result);
    EXPECT_THAT(writer->result->reason, HasSubstr("cordoned"));
  }
  EXPECT_THAT(cluster.await(cluster.ask(kRival, {.lease = "base", .shared = true})), granted());
}

// R441.
TEST(Cordons, OfAHostThatIsDownOutlastTheReplacementOfEachDisk) {
  Cordoned cluster;
  cluster.cordon();
  cluster.kill_host(kRival);
  cluster.reboot(kWitness, {.follows_cordons = true});
  ASSERT_TRUE(cluster.joins(kWitness));
  cluster.wait(2min);
  for (const DiskNumber disk : {kA, kB, kC}) {
    const Bytes before =
        *cluster.contents(disk).read(Layout::kCordons.first, Layout::kCordons.count);
    cluster.swap_disk(disk, cluster.world.blank_disk());
    cluster.wait(5s);
    ASSERT_TRUE(cluster.repair(kWitness, disk, true));
    ASSERT_TRUE(*cluster.contents(disk).read(Layout::kCordons.first, Layout::kCordons.count) ==
                before);
    cluster.wait(1min);
  }
}

// T862.
TEST(Cordons, ReachADiskThatIsRestoredWhileTheirHostIsDown) {
  // On some draws, the rare mending of every bucket happens to come in time.
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Cordoned cluster(seed);
    cluster.reboot(kWitness, {.follows_cordons = true});
    ASSERT_TRUE(cluster.joins(kWitness));
    const Storage backup = cluster.contents(kB);
    cluster.cordon();
    cluster.kill_host(kRival);
    cluster.swap_disk(kB, backup);
    cluster.wait(10s);
    const auto on = [&](DiskNumber disk) {
      return *cluster.contents(disk).read(Layout::kCordons.first, Layout::kCordons.count);
    };
    EXPECT_TRUE(on(kB) == on(kA));
  }
}

// T789.
TEST(Cordons, ShowInAStatusThoughTheyAreReadLast) {
  Cordoned cluster;
  cluster.reboot(kWitness, {.follows_cordons = true});
  ASSERT_THAT(cluster.acquire(kWitness, "vm", 2min), granted());
  cluster.hold_up(kWitness, Layout::kCordons, Traffic::kAll);
  cluster.cordon();
  std::optional<ClusterStatus> status;
  Daemon& daemon = cluster.world.boot(kWitness)->daemon();
  daemon.process().run([&] { daemon.node().status({}, [&](auto found) { status = found; }); });
  cluster.wait(100ms);
  cluster.let_go(kWitness);
  cluster.wait(5s);
  ASSERT_TRUE(status);
  EXPECT_EQ(std::ranges::count_if(status->hosts, &HostStatus::cordoned), 1);
}

TEST(Cordons, LeaveSlowDisksTimeToSayWhoHoldsALease) {
  Stage cluster({.hosts = 6});
  cluster.reboot(kRival, {.follows_cordons = true});
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 2200ms}, kForGood);
  int unanswered = 0;
  for (int turn = 0; turn < 100; ++turn) {
    cluster.wait(25s);
    unanswered += cluster.view(kRival, {"vm"}).problem.empty() ? 0 : 1;
  }
  // Disks this slow leave up to one in seven unanswered anyway.
  EXPECT_LE(unanswered, 25);
}

}  // namespace
}  // namespace tenure::sim
