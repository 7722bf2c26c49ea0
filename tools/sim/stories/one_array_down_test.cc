// One array is down, and every connection to another breaks.

#include "inspect/observer.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

Status status_from_the_disks(Stage& stage, const std::string& lease) {
  Runtime& tool = stage.world.start_tool(kWitness);
  inspect::Observer observer(tool.scheduler(), tool.disks());
  std::optional<Status> status;
  const std::vector leases{lease};
  const auto look = [&]() -> Task<> { status = co_await observer.look_until_sure(leases); };
  Task<> looking = look();
  tool.process().run([&] { looking.start(); });
  stage.world.run_until([&] { return status.has_value(); }, 1min);
  tool.kill();
  return status.value();
}

struct OneArrayDown : testing::Test {
  OneArrayDown() {
    stage.wait(2min);
    stage.kill_disk(kA);
    stage.wait(5s);
  }

  // A blind host drains every image disk, so the lease must say that its image is not on A.
  double seconds_until_a_grant(HostNumber host, bool is_mapped = true) {
    const Instant asked = stage.now();
    const std::string lease = is_mapped ? image_on(kC) : fmt::format("new-{}", host);
    const Story::Call& call =
        stage.ask(host, {.lease = lease, .wait = 5min, .names_disk = is_mapped});
    EXPECT_THAT(stage.await(call), granted());
    return to_seconds(call.returned - asked);
  }

  Stage stage;
  const double fence_and_drain = to_seconds(kDefaultTimers.fence + kDrain + 2 * kReconnect);
};

TEST_F(OneArrayDown, ANewNameIsGrantedAfterASecondRestarts) {
  stage.crash_disk(kB, 10ms, 500ms);
  stage.wait(500ms);
  EXPECT_LT(seconds_until_a_grant(kRival), fence_and_drain + to_seconds(kRipe));
  stage.wait(5s);
  EXPECT_EQ(status_from_the_disks(stage, "vm").problem, "");
}

// K123.
TEST_F(OneArrayDown, AnUnmappedLeaseThenWaitsUntilThatArrayIsBack) {
  stage.crash_disk(kB, 10ms, 500ms);
  stage.wait(500ms);
  const Story::Call& call = stage.ask(kRival, {.lease = "new", .wait = 10min, .names_disk = false});
  stage.wait(5min);
  EXPECT_FALSE(call.result);
  stage.start_disk(kA);
  const Instant back = stage.now();
  EXPECT_THAT(stage.await(call), granted());
  EXPECT_LT(call.returned - back, 10s);
}

TEST_F(OneArrayDown, ANewNameIsGrantedAfterEveryDaemonCrashes) {
  for (const HostNumber host : stage.world.all_hosts()) stage.kill_daemon(host, 100ms);
  stage.wait(100ms);
  const Duration check_ins = 2 * kDefaultTimers.renew;
  EXPECT_LT(seconds_until_a_grant(kRival), fence_and_drain + to_seconds(check_ins + kRipe));
}

TEST_F(OneArrayDown, ANewNameIsGrantedOnABlindHostsVoucher) {
  stage.crash_disk(kB, 10ms, 500ms);
  stage.wait(1min);
  stage.kill_daemon(kRival, 100ms);
  EXPECT_LT(seconds_until_a_grant(kRival), 10);
}

TEST_F(OneArrayDown, ADeadHostsLeaseStillWaitsForThatArray) {
  ASSERT_THAT(stage.acquire(kHolder, image_on(kA)), granted());
  stage.kill_host(kHolder);
  stage.crash_disk(kB, 10ms, 500ms);
  EXPECT_THAT(stage.acquire(kRival, image_on(kA), 5min), testing::Not(granted()));
  EXPECT_LT(seconds_until_a_grant(kRival), to_seconds(kRipe) + 0.1);
}

void reload_at_once(Stage& stage, const Hosts& hosts) {
  std::vector<HostNumber> paused;
  for (const HostNumber host : hosts) {
    Daemon& daemon = stage.world.boot(host)->daemon();
    daemon.process().run([&, host] {
      daemon.node().pause([&paused, host](const Result<>& result) {
        if (result) paused.push_back(host);
      });
    });
  }
  for (size_t done = 0; done < hosts.size(); ++done) {
    ASSERT_TRUE(stage.world.run_until([&] { return paused.size() > done; }, 1min));
    stage.kill_daemon(paused[done], 50ms);
  }
}

TEST_F(OneArrayDown, AReloadOfEveryDaemonCostsSeconds) {
  const NoRipening no_ripening(stage.world);
  const Instant began = stage.now();
  reload_at_once(stage, stage.world.all_hosts());
  for (const HostNumber host : stage.world.all_hosts()) seconds_until_a_grant(host, false);
  EXPECT_LT(to_seconds(stage.now() - began), 15);
}

// K505.
TEST_F(OneArrayDown, ReloadsTakeNoTurnsBehindAHostThatHasJustDied) {
  Hosts hosts = stage.world.all_hosts();
  std::ranges::sort(hosts, {}, [&](HostNumber host) { return stage.id_of(host); });
  ASSERT_THAT(stage.acquire(hosts.front(), image_on(kB)), granted());
  stage.kill_host(hosts.front());
  const Instant died = stage.now();
  hosts.erase(hosts.begin());
  stage.wait(24s);
  reload_at_once(stage, hosts);
  EXPECT_THAT(stage.acquire(hosts.back(), image_on(kB), 2min), granted());
  EXPECT_LT(to_seconds(stage.now() - died), to_seconds(kFailover + kRipe));
}

// F300. The holder's record is on every disk, but only A has the area that it names. The rival
// lacks A.
TEST(OldArea, ShowsNoHeldLeaseAsFree) {
  Stage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "earlier"), granted());
  cluster.wait(2min);
  const Storage old_b = cluster.contents(kB);
  const Range area{cluster.layout().area(cluster.id_of(kHolder).value()), Layout::kAreaSectors};
  cluster.fail_sectors({kHolder}, {kC}, area, 1h);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(1s);
  cluster.fail_sectors({kHolder}, {kB}, area, 1h);
  cluster.swap_disk(kB, old_b);
  cluster.wait(5min);
  ASSERT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);

  for (const HostNumber reader : {kRival, kWitness}) cluster.hide(reader, {kA});
  cluster.wait(10s);
  for (const ClusterStatus& status : {cluster.view(kRival, {"vm"}), cluster.view(kRival)}) {
    EXPECT_THAT(status.problem, HasSubstr("no disk that answers has the newest copy"));
    EXPECT_TRUE(status.leases.empty());
  }
  EXPECT_THAT(status_from_the_disks(cluster, "vm").problem, HasSubstr("has the newest copy"));
}

// The grant is on A and B, and B comes back without it. Only the holder reaches A.
TEST(StatusFromTheDisks, CallsNoLeaseFreeThatADiskHasForgotten) {
  Stage stage;
  stage.cut({kRival, kWitness}, {kA}, Cut::kErrors, kForGood);
  stage.hide(kHolder, {kC});
  stage.wait(2min);
  const Storage old = stage.contents(kB);
  ASSERT_THAT(stage.acquire(kHolder, "vm"), granted());
  stage.hide(kHolder, {kB}, 25s);
  stage.swap_disk(kB, old);
  stage.wait(1s);
  const Status status = status_from_the_disks(stage, "vm");
  EXPECT_NE(status.problem, "");
  EXPECT_TRUE(status.leases.empty());
}

}  // namespace
}  // namespace tenure::sim
