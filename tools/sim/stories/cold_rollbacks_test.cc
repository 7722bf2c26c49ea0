// F202. The only disk that two starting hosts share goes back, with no connection broken.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Every host has left. The holder joins first, and the rollback erases every trace of it.
class ColdStart : public Stage {
 public:
  ColdStart(Duration lead, const Hosts& rivals) : Stage({.hosts = 4, .hostility = kHostile}) {
    wait(2min);
    for (const HostNumber host : world.hosts_up()) world.boot(host)->stop();
    wait(10min);
    hide(kHolder, {kC});
    world.start(kHolder, {.host_id = 6});
    for (const HostNumber host : rivals) hide(host, {kB}, 5min);
    wait(lead);
    for (const HostNumber host : rivals) world.start(host, {.host_id = host + 1});

    wait_for_claim(kHolder);
    for (const HostNumber host : rivals) freeze(host, Part::kDaemon, 8s);
    const Storage old = contents(kA);
    EXPECT_THAT(acquire(kHolder, image_on(kA), 2min), granted());
    wait(10ms);
    hide(kHolder, {kA});
    roll_back_unseen(kA, old);
    for (const HostNumber host : rivals) EXPECT_TRUE(joins(host));
  }
};

TEST(JoinerRollbacks, HideNoHostThatHasJoinedMeanwhile) {
  for (const Duration lead : {10s, 30s}) {
    ColdStart cluster(lead, {kRival});
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
  }
}

// A peer that missed the holder too vouches for the new connections.
TEST(JoinerRollbacks, HideNoSuchHostOnceTheJoinerHasNewConnections) {
  for (const bool restarts : {false, true}) {
    ColdStart cluster(10s, {kRival, kWitness});
    cluster.wait(1s);
    restarts ? cluster.kill_daemon(kRival, 100ms) : cluster.blip({kRival}, {kA, kC});
    cluster.wait(1s);
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
  }
}

// The rival may also catch the loss, and then has too few disks for any grant.
void expect_no_grant_before_the_reset(Stage& cluster) {
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
  cluster.await(call);
  ASSERT_TRUE(cluster.reset_at(kHolder) || !call.granted());
  if (call.granted()) EXPECT_LT(*cluster.reset_at(kHolder), call.returned);
}

// K702. The rival has every disk while the holder joins, and C is its nearest. With so many IDs,
// its other reads do not take in the marks.
TEST(JoinerRollbacks, HideNoHostFromAJoinerThatLosesADiskOnlyAfterwards) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Stage cluster({.seed = seed, .hosts = 40, .hostility = kHostile});
    const std::array ids{*cluster.id_of(kHolder), *cluster.id_of(kRival)};
    for (const HostNumber host : cluster.world.hosts_up()) {
      if (host != kWitness) cluster.world.boot(host)->stop();
    }
    cluster.wait(1min);
    cluster.world.boot(kWitness)->stop();
    cluster.wait(2min);
    cluster.slow({kA, kB}, {.latency = 10ms}, kForGood);
    cluster.hide(kHolder, {kC});
    cluster.world.start(kHolder, {.host_id = ids[0]});
    cluster.wait(17s);
    cluster.world.start(kRival, {.host_id = ids[1]});

    cluster.wait_for_claim(kHolder);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 2min), granted());
    cluster.hide(kHolder, {kA, kB});
    cluster.wait(100ms);
    cluster.roll_back_unseen(kA, old);
    cluster.hide(kRival, {kB});
    cluster.blip({kRival}, {kB});
    expect_no_grant_before_the_reset(cluster);
  }
}

// Nothing shows that the holder ever ran, and B never drains.
TEST(JoinerRollbacks, LeaveNoDiskUndrainedForSuchAHost) {
  ColdStart cluster(10s, {kRival});
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 3min), testing::Not(granted()));
}

// The holder joins on the witness's word, and so leaves no mark. The rival has yet to hear that
// word.
TEST(JoinerRollbacks, HideNoHostThatJoinedBesideAPeerWhichHasLeft) {
  Stage cluster({.hostility = kHostile});
  cluster.wait(2min);
  for (const HostNumber host : {kHolder, kRival}) cluster.world.boot(host)->stop();
  cluster.wait(10min);
  cluster.hide(kHolder, {kC});
  cluster.hide(kWitness, {kC});
  cluster.hide(kRival, {kB});
  // It waits for the verdict on the witness's ID.
  cluster.world.start(kRival, {.host_id = cluster.id_of(kWitness)});
  cluster.wait(10s);

  const Storage old = cluster.contents(kA);
  cluster.world.start(kHolder, {.host_id = cluster.unused_id()});
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 2min), granted());
  cluster.world.boot(kWitness)->stop();
  cluster.wait_for_claim(kRival);
  cluster.hide(kHolder, {kA, kB});
  cluster.roll_back_unseen(kA, old);
  expect_no_grant_before_the_reset(cluster);
}

}  // namespace
}  // namespace tenure::sim
