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

}  // namespace
}  // namespace tenure::sim
