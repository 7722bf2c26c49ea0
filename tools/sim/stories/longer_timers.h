#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// Every disk goes back to before the timers grew, and the holder is cut off. The rival starts then.
inline void restore_to_shorter_timers(bool rival_has_heard) {
  Stage cluster({.hosts = 2, .hostility = kHostile});
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  if (!rival_has_heard) cluster.kill_host(kRival);
  cluster.wait(1min);
  const std::array copies{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.clients(kHolder).set_timers(70s, [](auto) {});
  cluster.wait(2min);
  BootOptions options;
  if (rival_has_heard) {
    options.last_setting = cluster.world.boot(kRival)->daemon().node().vitals().setting;
    cluster.kill_host(kRival);
  }
  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
  cluster.hide(kHolder, {kA, kB, kC});
  cluster.wait(1s);
  cluster.world.start(kRival, options);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 85s), granted());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

}  // namespace tenure::sim
