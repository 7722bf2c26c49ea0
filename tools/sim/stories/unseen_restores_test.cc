// S163. Most disks are restored, and the rival takes that for no sign.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The copies have the rival's last pulse, and its daemon is down for the whole restore.
TEST(UnseenRestores, DuringAQuickRestartGiveNoSecondHolder) {
  Stage cluster({.hosts = 2, .hostility = kHostile});
  cluster.wait(1min);
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  cluster.kill_daemon(kRival, 2s);
  const std::array copies{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.acquire(kHolder, "vm");
  cluster.wait(50ms);
  cluster.hide(kHolder, {kA, kB, kC});
  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
  cluster.wait(3s);
  cluster.acquire(kRival, "vm", 2min);
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// The holder lacks C. A is audited between the two restores, but an audit reads no pulses.
TEST(UnseenRestores, OfTwoDisksInTurnHideNoRenewal) {
  for (const Duration apart : {300ms, 2000ms, 7000ms}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      SCOPED_TRACE(fmt::format("{} s apart, seed {}", to_seconds(apart), seed));
      Stage cluster({.seed = seed, .hosts = 2, .hostility = kHostile});
      ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
      cluster.hide(kHolder, {kC});
      cluster.wait(2min);
      cluster.wait_for_renewal(kRival);
      cluster.cut({kHolder}, {kA, kB}, Cut::kHoldRequests, 10s + 300ms);
      cluster.wait(10s + 200ms);
      const Storage old_a = cluster.contents(kA);
      const Storage old_b = cluster.contents(kB);
      cluster.wait(300ms);
      cluster.hide(kHolder, {kA, kB});
      cluster.swap_disk(kA, old_a);
      cluster.wait(apart);
      cluster.swap_disk(kB, old_b);
      cluster.acquire(kRival, "vm", 3min);
      EXPECT_TRUE(cluster.reset_at(kHolder));
    }
  }
}

}  // namespace
}  // namespace tenure::sim
