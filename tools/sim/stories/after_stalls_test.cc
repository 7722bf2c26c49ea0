// What a stall taught a host about a disk must not outlast the stall.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Its first answer from that disk is a slow one, before it has sent anything but a label read.
TEST(AfterAStall, AHostThatStartedDuringItUsesTheDisk) {
  Stage cluster;
  cluster.stall({kB}, 70s);
  for (const HostNumber host : {kHolder, kRival, kWitness})
    cluster.reboot(host, {.host_id = cluster.id_of(host)});
  cluster.wait(2min);

  cluster.hide(kHolder, {kC});
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

// The stalled requests are answered, and all that the host sends in the next moment is lost.
TEST(AfterAStall, RequestsThatAreLostAreSoonSentAgain) {
  Stage cluster;
  cluster.wait_for_renewal(kHolder);
  cluster.stall({kA, kB, kC}, 20s);
  const Story::Call& call = cluster.ask(kHolder, "vm", 2min);
  cluster.wait(20s);
  cluster.hide(kHolder, {kA, kB, kC}, 100ms);

  const Instant healed = cluster.now();
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(cluster.now(), healed + 10s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
