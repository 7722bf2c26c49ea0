// A short silent rollback erases a write that is no claim, but that narrows what others may do.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// The holder reaches A and B, and the rival B and C, so there is no leave.
class SharingOnlyB : public Stage {
 public:
  SharingOnlyB() : Stage({.hostility = kHostile}) {
    wait(2min);
    hide(kHolder, {kC});
    hide(kRival, {kA});
    wait(2min);
    EXPECT_THAT(acquire(kRival, "first", 10s), granted());
  }
};

// A408. The witness has every disk, and holds the lease in between.
TEST(UnripeWrites, OpenNoOfferAgain) {
  for (const bool shared : {false, true}) {
    SharingOnlyB cluster;
    const Ask ask{.lease = "vm", .wait = 10s, .shared = shared};
    const Generation given = cluster.await(cluster.ask(kHolder, ask)).generation;
    cluster.clients(kHolder).offer("vm", [](const auto& offer) { EXPECT_TRUE(offer); });
    cluster.wait(5s);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(200ms);
    const Storage old = cluster.contents(kB);
    cluster.clients(kHolder).close_offer("vm");
    if (shared) cluster.release(kHolder, "vm");
    cluster.wait(10ms);
    cluster.freeze(kHolder, Part::kDaemon, 8s);
    cluster.roll_back_unseen(kB, old);
    ASSERT_THAT(cluster.acquire(kWitness, "vm"), granted());
    ASSERT_TRUE(cluster.release(kWitness, "vm"));

    const Ask late{.lease = "vm", .wait = 30s, .presents = given, .shared = shared};
    EXPECT_THAT(cluster.await(cluster.ask(kRival, late)), Not(granted())) << shared;
  }
}

// A409. The share has named no image disk so far.
void add_a_disk_to_a_share(bool presents) {
  SharingOnlyB cluster;
  cluster.world.boot(kWitness)->stop();
  const std::string lease = image_on(kA);
  const Ask first{.lease = lease, .wait = 10s, .election = true, .shared = true};
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, first)), granted());
  Ask second{.lease = lease, .wait = 10s, .shared = true};
  if (presents) {
    second.presents = cluster.await(cluster.ask(kRival, second)).generation;
    cluster.clients(kRival).offer(lease, [](const auto& offer) { EXPECT_TRUE(offer); });
  }
  cluster.wait(1min);
  cluster.wait_for_renewal(kRival);
  cluster.wait(200ms);
  const Storage old = cluster.contents(kB);
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, second)), granted());
  cluster.stall({kA}, kForGood);
  cluster.kill_host(kHolder);
  cluster.roll_back_unseen(kB, old);
  if (presents) {
    cluster.clients(kRival).close_offer(lease);
    cluster.release(kRival, lease, 10s);
  }
  EXPECT_THAT(cluster.acquire(kRival, lease, 3min), Not(granted()));
}

TEST(UnripeWrites, TakeNoImageDiskOffADeadReadersShare) { add_a_disk_to_a_share(false); }
TEST(UnripeWrites, NorOffThatOfAReaderWhichPresentedAnother) { add_a_disk_to_a_share(true); }

}  // namespace
}  // namespace tenure::sim
