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

}  // namespace
}  // namespace tenure::sim
