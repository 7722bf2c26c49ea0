// A host is told to leave in the middle of other work.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// One ballot serves both readers, and the first has gone, and its host too, by the second's turn.
TEST(Leaving, NoShareIsGrantedOnceItHasBegun) {
  Stage cluster;
  Daemon& daemon = cluster.world.boot(kHolder)->daemon();
  AcquireResult second;
  daemon.process().run([&] {
    daemon.node().acquire({.lease = "base", .shared = true}, [&](const AcquireResult& first) {
      EXPECT_THAT(first, granted());
      EXPECT_TRUE(daemon.node().release("base", ImageWrites::kEnded, [] {}));
      EXPECT_TRUE(daemon.leave([] {}));
    });
    daemon.node().acquire({.lease = "base", .shared = true},
                          [&](const AcquireResult& result) { second = result; });
  });
  cluster.wait(10s);
  EXPECT_THAT(second.reason, HasSubstr("leaving"));
}

const Setup kOnBlockDevices{.hostility = {.keeps_writes = true}};

TEST(Leaving, RenewsOnTheOtherDisksUntilAStuckWriteHasEnded) {
  // The write is a pulse, or else the record that says that the host has left.
  for (const Duration down_before : {0s, 1s, 30s}) {
    SCOPED_TRACE(to_seconds(down_before));
    Stage cluster(kOnBlockDevices);
    cluster.stall({kC}, 10min);
    cluster.wait(down_before);

    cluster.world.boot(kHolder)->stop();
    cluster.wait(9min);
    EXPECT_TRUE(cluster.up(kHolder));
    cluster.wait(65s);

    EXPECT_FALSE(cluster.up(kHolder));
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(Leaving, EndsOnDisksThatAlwaysHaveAWriteUnderWay) {
  sim::Setup setup = kOnBlockDevices;
  setup.timers = kRareRenewals;
  Stage cluster(setup);
  cluster.slow({kA, kB, kC}, {.latency = 6s, .jitter = 3s}, kForGood);
  cluster.wait(1min);

  cluster.world.boot(kHolder)->stop();
  cluster.wait(40s);

  EXPECT_FALSE(cluster.up(kHolder));
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
