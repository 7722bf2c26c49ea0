// Races in which a disk forgets between two steps of a claim.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The array restarts at once with other contents. Hosts but `first` take 3 s to see the break.
void restore(Story& cluster, DiskNumber disk, const Storage& copy, HostNumber first) {
  cluster.restore_disk(disk, copy, [=](HostNumber host) { return host == first ? 1ms : 3000ms; });
}

// The claim is never on two disks at once until after its host has read, so that read is void.
TEST(ForgetfulRace, AClaimThatWasNotDurableAtItsReadDoesNotWin) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    TestCluster cluster({.seed = seed});
    cluster.wait(1min);
    cluster.wait_for_renewal(0);
    cluster.wait(100ms);
    const Storage copy = cluster.world.array(1).storage();
    cluster.delay_write(0, {0}, 400ms);
    cluster.delay_write(0, {2}, 1200ms);
    const Story::Call& first = cluster.ask(0, "vm");
    cluster.wait(10ms);

    restore(cluster, 1, copy, 1);
    cluster.wait(340ms);
    cluster.cut({1}, {0}, Cut::kLoseRequests, 1s);
    cluster.wait(150ms);
    const Story::Call& second = cluster.ask(1, "vm");
    cluster.wait(10s);

    EXPECT_NE(first.granted(), second.granted()) << "seed " << seed;
  }
}

// One host saw the door open, and hears so only after a rival has won and a disk has forgotten.
TEST(ForgetfulRace, ADoorThatADiskReopenedGivesNoSecondWinner) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    // No claims collide, so nobody has tried for the ID, and it needs no drain check.
    World world({.seed = seed});
    Story cluster(world);
    for (const HostNumber host : world.all_hosts()) world.start(host, {.host_id = host + 1});
    cluster.wait(3min);
    const HostId id = cluster.unused_id();
    cluster.kill_host(0);
    cluster.kill_host(1);
    const Storage copy = world.array(1).storage();

    cluster.when(1, Moment::kArm, [&](DiskNumber) {
      cluster.cut({1}, {0}, Cut::kHoldReplies, 2500ms);
      cluster.cut({1}, {1}, Cut::kHoldReplies, 1s);
    });
    // Both end their probation on the same pulse, and host 0 is 300 ms behind from then on.
    cluster.when(0, Moment::kArm, [&](DiskNumber) {
      cluster.cut({0}, {2}, Cut::kErrors, 5300ms);
      cluster.freeze(0, Part::kDaemon, 300ms);
    });
    cluster.wait_for_renewal(2);
    for (const HostNumber host : {0, 1}) world.start(host, {.host_id = id});
    cluster.wait_for_claim(1);
    cluster.wait(600ms);
    ASSERT_EQ(cluster.id_of(0), id);

    cluster.cut({1}, {0}, Cut::kHoldRequests, 2200ms);
    restore(cluster, 1, copy, 1);
    cluster.wait(10s);

    EXPECT_EQ(cluster.id_of(1), std::nullopt) << "seed " << seed;
    EXPECT_THAT(cluster.failures(), testing::IsEmpty());
  }
}

// Each host reaches two disks, so no disk is down for everyone. The epoch's first winner was only
// on disks 0 and 1. The host that still sees it never reconnects to disk 0, so it posts nothing.
TEST(ForgetfulRace, AnEpochThatADiskForgotIsNotWonAgainOnBlindTrust) {
  TestCluster cluster;
  cluster.wait(3min);
  const HostId id = cluster.unused_id();
  cluster.kill_host(0);
  cluster.kill_host(1);
  cluster.cut({0}, {2}, Cut::kLoseRequests, 10min);
  cluster.cut({1}, {1}, Cut::kLoseRequests, 10min);
  cluster.wait(2min);
  cluster.cut({2}, {0}, Cut::kLoseRequests, 10min);
  const Storage copy = cluster.world.array(0).storage();
  cluster.world.start(0, {.host_id = id});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.id_of(0) == id; }, 2min));
  cluster.wait(30s);
  cluster.wait_for_renewal(0);

  cluster.cut({0}, {0}, Cut::kLoseRequests, 10min);
  restore(cluster, 0, copy, 1);
  cluster.world.start(1, {.host_id = id});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.id_of(1) == id; }, 5min));

  ASSERT_THAT(cluster.acquire(1, image_on(kC), 1min), granted());
  EXPECT_THAT(cluster.acquire(2, image_on(kC)), testing::Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
