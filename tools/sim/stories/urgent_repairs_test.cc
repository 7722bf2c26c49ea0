// T122: a host that has no majority sends no new pulse, and the repair waits for its word.

#include "sim/stories/old_array.h"

namespace tenure::sim {
namespace {

TEST(UrgentRepairs, SaveAHostThatHasLostASecondDisk) {
  Stage cluster;
  cluster.wait(2min);
  cluster.acquire(kHolder, image_on(kB));
  cluster.hide(kRival, {kA});
  cluster.wait(1min);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  cluster.wait(5s);
  EXPECT_TRUE(cluster.repair(kWitness, kB));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

// Its last pulse says that the array does not answer.
TEST(UrgentRepairs, SaveItThoughTheArrayWasDownAtItsLastRenewal) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    OldArray cluster({.seed = seed});
    cluster.acquire(kHolder, image_on(kB));
    cluster.hide(kRival, {kA});
    cluster.wait(1min);
    cluster.kill_disk(kB);
    cluster.wait(15s);
    cluster.contents(kB) = cluster.world.blank_disk();
    cluster.start_disk(kB);
    cluster.wait(3s);
    EXPECT_TRUE(cluster.repair(kWitness, kB)) << seed;
    cluster.wait(2min);
    EXPECT_EQ(cluster.resets(), 0) << seed;
  }
}

// L26. The holder's path leads to a blank LUN for a moment, and then to the old array again.
TEST(UrgentRepairs, TakeNoWordThatHasCeasedToBeTrue) {
  for (const bool loses_a_disk : {false, true}) {
    OldArray cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.kill_host(kWitness);
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    cluster.divert({kHolder}, kC, cluster.world.blank_disk(), 2s);
    cluster.wait(1800ms);
    if (loses_a_disk) cluster.hide(kHolder, {kA});
    cluster.wait(2s);
    cluster.divert_others();
    cluster.wait(2s);
    EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated")) << loses_a_disk;
  }
}

// L32. The holder's daemon cannot take its word back, whether that was prompt or in its renewals.
TEST(UrgentRepairs, TakeNoWordFromBeforeTheyBegan) {
  for (const Duration away : {2s, 40s}) {
    for (const bool hangs : {false, true}) {
      OldArray cluster;
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
      cluster.kill_host(kWitness);
      cluster.wait(2min);
      cluster.wait_for_renewal(kHolder);
      const Storage old = cluster.contents(kC);
      cluster.swap_disk(kC, cluster.world.blank_disk());
      cluster.wait(away);
      cluster.world.array(kC).divert(kHolder, old);
      hangs ? cluster.freeze(kHolder, Part::kDaemon, 1min) : cluster.kill_host(kHolder);
      cluster.wait(1s);
      EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated")) << away / 1s << " " << hangs;
    }
  }
}

// Nor does the answer to one repair serve the next.
TEST(UrgentRepairs, TakeNoWordThatWasMeantForAnother) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.freeze(kWitness, Part::kDaemon, 27s);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(1s);
  ASSERT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
  cluster.freeze(kHolder, Part::kDaemon, 1min);
  cluster.wait(3s);
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
}

// The others' last pulses tell of the first blank disk, which they have used since.
TEST(UrgentRepairs, TakeNoWordAboutTheDiskBefore) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.kill_host(kWitness);
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(1s);
  ASSERT_EQ(cluster.refusal(), "");
  cluster.freeze(kHolder, Part::kDaemon, 20s);
  cluster.divert_others();
  cluster.wait(1s);
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
}

}  // namespace
}  // namespace tenure::sim
