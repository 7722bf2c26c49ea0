// H34. A blind claimant dies while it writes its record, and that lands after the verdict.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class LateRecords : public testing::TestWithParam<uint64_t> {
 protected:
  LateRecords() {
    // Two of these rare renewals would hide the wait that a restarted daemon must not have.
    cluster.world.context().defences_off.insert("a-restart-is-a-break");
    cluster.kill_disk(kC);
    for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
    EXPECT_TRUE(cluster.start_all());
    cluster.start_disk(kC);
    cluster.wait(3min);
    EXPECT_THAT(cluster.acquire(kHolder, lease), granted());
    cluster.wait_for_renewal(kHolder);
    cluster.wait(1s);
    // With an odd seed, it is on C in time.
    cluster.slow(GetParam() % 2 == 0 ? Disks{kA, kB, kC} : Disks{kA, kB}, {.latency = 1s}, 1s);
    cluster.when(kHolder, Moment::kWriteSent, [this](DiskNumber) { sent = true; });
    cluster.ask(kHolder, "other");
    EXPECT_TRUE(cluster.world.run_until([&] { return sent; }, 5s, 100us));
    cluster.wait(10ms);
    cluster.kill_host(kHolder);
  }

  // Returns the host that gave it.
  HostNumber await_the_verdict() {
    const auto verdicts = [&](HostNumber host) {
      return cluster.world.boot(host)->daemon().node().vitals().verdicts;
    };
    const uint64_t of_the_rival = verdicts(kRival);
    const uint64_t before = of_the_rival + verdicts(kWitness);
    EXPECT_TRUE(cluster.world.run_until(
        [&] { return verdicts(kRival) + verdicts(kWitness) > before; }, 1min, 100us));
    cluster.wait(5ms);
    return verdicts(kRival) > of_the_rival ? kRival : kWitness;
  }

  void await_the_landing() {
    const Range table{cluster.layout().record(1), cluster.layout().host_ids};
    const auto records = [&](DiskNumber disk) {
      return *cluster.contents(disk).read(table.first, table.count);
    };
    const std::array before{records(kA), records(kB), records(kC)};
    const auto has_landed = [&] {
      return std::ranges::all_of(Disks{kA, kB, kC},
                                 [&](DiskNumber disk) { return records(disk) != before[disk]; });
    };
    cluster.world.run_until(has_landed, 5s, 50us);
  }

  void expect_a_grant_after_a_reload(HostNumber host) {
    cluster.kill_daemon(host, 100ms);
    cluster.wait(1s);
    EXPECT_THAT(cluster.acquire(host, "new", 5s), granted());
  }

  Stage cluster{{.seed = GetParam(), .timers = kRareRenewals, .hostility = kHostile}};
  const std::string lease = image_on(kA);
  bool sent = false;
};

TEST_P(LateRecords, HoldUpNoGrantForALaterDaemon) {
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
  cluster.wait(1s);
  cluster.kill_daemon(kWitness, 100ms);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
}

// H52.
TEST_P(LateRecords, HoldUpNoGrantIfTheJudgeStopsBeforeTheDrain) {
  const HostNumber judge = await_the_verdict();
  cluster.kill_host(judge);
  cluster.wait(15s);
  expect_a_grant_after_a_reload(judge == kRival ? kWitness : kRival);
}

// H54.
TEST_P(LateRecords, HoldUpNoGrantIfEveryDaemonStopsAsTheyLand) {
  await_the_verdict();
  await_the_landing();
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_daemon(host, 1s);
  cluster.wait(15s);
  expect_a_grant_after_a_reload(kWitness);
}

TEST_P(LateRecords, HoldUpNoGrantIfEveryHostStopsAsTheyLand) {
  await_the_verdict();
  await_the_landing();
  for (const HostNumber host : {kRival, kWitness}) cluster.reboot(host);
  cluster.wait(cluster.world.setup().timers.fence);  // Its probation.
  ASSERT_TRUE(cluster.joins(kWitness));
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
  EXPECT_THAT(cluster.acquire(kWitness, lease, 10s), granted());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateRecords, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace tenure::sim
