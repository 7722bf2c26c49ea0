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

}  // namespace
}  // namespace tenure::sim
