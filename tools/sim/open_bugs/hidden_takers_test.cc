// What one silent rollback can still hide.

#include "sim/stories/hidden_holders.h"

namespace tenure::sim {
namespace {

using testing::Not;

// A407. As in LostFlags, but the holder's second flag never lands.
TEST(HiddenTakers, KeepAGrantThoughTheirFlagsAreHeldUp) {
  const ExpectedBreach bug{"takes vm"};
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Stage cluster({.seed = seed, .hosts = 24, .grouping = kTinyGroups});
    erase_a_page_and_its_flag(cluster);
    cluster.hold_up(kHolder, cluster.layout().cells());
    cluster.hide(kRival, {kA});
    EXPECT_THAT(cluster.acquire(kRival, "vm", 30s), Not(granted()));
  }
}

// A413
TEST(HiddenTakers, OfAnOlderReleaseHoldUpNoLeaseOnceTheirIdHasAnHeir) {
  UnwatchedDeath cluster;
  cluster.age_the_dead_hosts_pulses();
  cluster.world.start(kWitness, {.host_id = cluster.id});
  ASSERT_TRUE(cluster.joins(kWitness));
  EXPECT_THAT(cluster.acquire_unmapped(kWitness), granted());
}

// A405. The holder is frozen as its command begins, and A loses its claim of the disks' lease.
TEST(HiddenTakers, KeepTheLeaseForARepair) {
  Stage cluster({.hosts = 2});
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  cluster.wait_for_renewal(kRival);
  const Storage old = cluster.contents(kA);
  cluster.clients(kHolder).declare_disk_gone(kC, [](const Result<>&) {});
  cluster.wait(20ms);
  cluster.freeze(kHolder, Part::kDaemon, 20s);
  cluster.roll_back_unseen(kA, old);
  cluster.clients(kRival).declare_disk_gone(kB, [](const Result<>&) {});
  cluster.wait(5s);
  const std::optional<Holder> holder = cluster.holder_of("tenure: disk repair", kRival);
  EXPECT_NE(holder.value_or(Holder()).id, cluster.id_of(kRival));
}

}  // namespace
}  // namespace tenure::sim
