// L20: every running host has the new disk, but the one that wrote to the old array has stopped.

#include "sim/stories/old_array.h"

namespace tenure::sim {
namespace {

struct UnheardWriters : testing::Test {
  UnheardWriters() {
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.stall({kC}, kOutage);
    cluster.wait(1s);
  }

  void reuse_the_id() {
    cluster.reboot(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
  }
  void leave() {
    cluster.world.boot(kHolder)->stop();
    ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 2min));
  }
  void expect_a_refusal() {
    cluster.swap_disk(kC, cluster.world.blank_disk());
    cluster.wait(kOutage);
    EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
    EXPECT_TRUE(cluster.repair(kRival, kC, true));
  }

  static constexpr Duration kOutage = 6min;
  OldArray cluster;
  const HostId id = *cluster.id_of(kHolder);
};

TEST_F(UnheardWriters, CountOnceTheirIdIsUsedAgain) {
  reuse_the_id();
  expect_a_refusal();
}

TEST_F(UnheardWriters, CountOnceTheirSuccessorHasLeft) {
  reuse_the_id();
  leave();
  expect_a_refusal();
}

TEST_F(UnheardWriters, CountIfTheirHostHasLeft) {
  cluster.clients(kHolder).crash_holder(image_on(kC));
  cluster.wait(30s);
  leave();
  expect_a_refusal();
}

// B may have lost the only record of one, and C cannot be compared.
TEST(Repair, IsRefusedAtTheOldAddressByAHostThatTrustsItsDisksBlind) {
  OldArray cluster;
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.swap_disk(kB, cluster.contents(kB));
  cluster.wait(2min);
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
}

}  // namespace
}  // namespace tenure::sim
