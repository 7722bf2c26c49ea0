// H34. A blind claimant dies while it writes its record, and that lands after the verdict.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class LateRecords : public testing::TestWithParam<uint64_t> {
 protected:
  LateRecords() {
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

  Stage cluster{{.seed = GetParam(), .hostility = kHostile}};
  const std::string lease = image_on(kA);
  bool sent = false;
};

TEST_P(LateRecords, OpenNoDisputeForALaterDaemon) {
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
  cluster.wait(1s);
  cluster.kill_daemon(kWitness, 100ms);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateRecords, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace tenure::sim
