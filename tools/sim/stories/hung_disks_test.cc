// A disk that hangs for long is spared meanwhile, and used again as soon as it answers.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The host's very first answer from it is a late one, which looks like a long queue. No pulse
// follows it, as the disk has yet to drain the ID's last holder.
TEST(HungDisk, IsUsedOnceItAnswersThoughItHadHungSinceTheBoot) {
  for (const Duration stall : {60s, 100s, 600s}) {
    SCOPED_TRACE(to_seconds(stall));
    Stage cluster({.hosts = 1});
    cluster.stall({kC}, stall);
    cluster.reboot(kHolder, {.host_id = cluster.id_of(kHolder)});
    cluster.wait(stall + 30s);
    EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);

    cluster.kill_disk(kA);
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.wait(1min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// It must serve all that piled up before the renewals that are sent next.
TEST(HungDisk, IsAskedLessAndLessOften) {
  Stage cluster({.hosts = 1, .timers = kRareRenewals});
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.world.array(kC).take_io();
  cluster.stall({kC}, 40s);
  cluster.wait(40s + 600us);

  const judge::IoRecord io = cluster.world.array(kC).take_io();
  EXPECT_LT(io.reads + io.writes, 28);
}

TEST(HungDisk, IsNotTakenForASlowOneAfterwards) {
  for (const Duration stall : {10s, 15s, 20s, 25s}) {
    for (const bool meets_a_ballot : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s, {}", to_seconds(stall), meets_a_ballot));
      Stage cluster({.hosts = 1, .speed = {.latency = 30ms}});
      cluster.wait_for_renewal(kHolder);
      cluster.stall({kA, kB, kC}, stall);
      if (meets_a_ballot) cluster.ask(kHolder, "stalled", 1min);
      cluster.wait(stall);
      const Instant resumed = cluster.now();

      EXPECT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
      EXPECT_LT(cluster.now() - resumed, 5s);
    }
  }
}

// One array is away for long, and is needed as soon as it is back.
TEST(HungDisk, IsUsedAtFullPaceAfterALongAbsence) {
  for (Duration stall = 35s; stall < 130s; stall += 7s) {
    SCOPED_TRACE(to_seconds(stall));
    Stage cluster({.hosts = 1, .speed = {.latency = 30ms}});
    cluster.wait_for_renewal(kHolder);
    cluster.stall({kC}, stall);
    cluster.acquire(kHolder, "a");
    cluster.wait(stall);
    cluster.crash_disk(kA, 1ms, 1min);
    const Instant resumed = cluster.now();

    EXPECT_THAT(cluster.acquire(kHolder, "b", 1min), granted());
    // After a fence time the host has given up on its write, which must then drain.
    const bool drains = stall > cluster.world.setup().timers.fence;
    // There was leave to do without that array, which the loss of another must outlast.
    EXPECT_LT(cluster.now() - resumed, (drains ? kDrain : 0s) + 3 * kRipe + 500ms);
  }
}

// A host that got a quick answer from it may only have been the first of the fleet to ask.
TEST(HungDisk, IsNotSentWholeTablesAsSoonAsItIsBack) {
  Stage cluster({.hosts = 200, .grouping = kNoCache});
  cluster.wait(150s);
  int reads = 0;
  const Traps::Action count = [&](DiskNumber disk) {
    reads += disk == kC ? 1 : 0;
    cluster.when(kHolder, Moment::kReadSent, count);
  };
  count(kA);
  const auto reads_for = [&](const std::string& lease) {
    reads = 0;
    EXPECT_THAT(cluster.acquire(kHolder, lease), granted());
    return reads;
  };
  cluster.wait_for_renewal(kHolder);
  ASSERT_EQ(reads_for("before"), 1);

  cluster.wait_for_renewal(kHolder);
  cluster.stall({kC}, 40s);
  // The backlog has passed by then. Later, the answers to a chore may rightly open the window.
  cluster.wait(40s + 150ms);
  EXPECT_GT(reads_for("after"), 2);
}

}  // namespace
}  // namespace tenure::sim
