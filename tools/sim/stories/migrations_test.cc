// R428. A guest that is stopped to migrate stays listed until it has arrived.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

class Migration : public LostStage {
 public:
  Migration() {
    run_guest(kHolder, "vm", "xml");
    wait(1min);
    in_daemon(kHolder, [&] { node(kHolder).lost().keep_listed("vm", true); });
    clients(kHolder).offer("vm", [&](auto taker) { offer = taker.value(); });
    wait(5s);
    offer.wait = 1min;
    offer.starts_guest = true;
  }

  void in_daemon(HostNumber host, const Step& step) {
    world.boot(host)->daemon().process().run(step);
    wait(1ms);
  }
  // Its source dies before it can see that.
  void arrive() {
    kill_host(kHolder);
    ASSERT_THAT(await(ask(kRival, offer)), granted());
    in_daemon(kRival, [&] { node(kRival).lost().note_arrival("vm"); });
  }
  bool is_lost() { return body(kWitness, "vm") == "xml"; }

  Ask offer;
};

TEST(Migrations, AGuestIsListedIfItsSourceDiesAtTheSwitch) {
  for (const bool restarts : {false, true}) {
    Migration cluster;
    if (restarts) cluster.kill_daemon(kHolder, 1s);
    cluster.wait(10s);
    cluster.bury(kHolder);
    EXPECT_TRUE(cluster.is_lost()) << restarts;
  }
}

TEST(Migrations, ButNotIfItHasArrivedAndBeenStopped) {
  Migration cluster;
  cluster.arrive();
  cluster.release(kRival, "vm");
  cluster.bury(kRival);
  EXPECT_FALSE(cluster.is_lost());
}

TEST(Migrations, NorIfItsDestinationsDaemonThenRestarts) {
  Migration cluster;
  cluster.fail_sectors({kRival}, cluster.world.all_disks(), cluster.full_layout(kRival).wills(),
                       5s);
  cluster.arrive();
  cluster.wait(3s);
  cluster.kill_daemon(kRival, 1s);
  cluster.wait(2 * kFailover);
  EXPECT_FALSE(cluster.is_lost());
}

TEST(Migrations, NorIfItStaysPaused) {
  Migration cluster;
  cluster.in_daemon(kHolder, [&] { cluster.node(kHolder).lost().keep_listed("vm", false); });
  cluster.wait(1s);
  cluster.bury(kHolder);
  EXPECT_FALSE(cluster.is_lost());
}

TEST(Migrations, OneThatIsTakenBackIsListedAtEveryStep) {
  for (const Point point : every_step(30)) {
    Migration cluster;
    cluster.ask(kHolder, cluster.offer);
    cluster.upon(kHolder, point, [&] { cluster.kill_host(kHolder); });
    cluster.wait(2 * kFailover);
    EXPECT_TRUE(cluster.is_lost()) << point;
  }
}

TEST(Migrations, AndLeavesTheListWhenItIsStoppedThoughTheDaemonDiedAtAnyStep) {
  for (const Point point : every_step(30)) {
    Migration cluster;
    const Story::Call& call = cluster.ask(kHolder, cluster.offer);
    cluster.upon(kHolder, point, [&] { cluster.kill_daemon(kHolder, 10ms); });
    cluster.wait(1min);
    ASSERT_TRUE(call.granted()) << point;
    cluster.release(kHolder, "vm");
    cluster.bury(kHolder);
    EXPECT_EQ(cluster.names(kWitness), Names{}) << point;
  }
}

}  // namespace
}  // namespace tenure::sim
