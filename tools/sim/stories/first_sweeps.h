#pragma once

#include "sim/stories/lost_stage.h"

namespace tenure::sim {

// The holder stops one guest and starts that of `image_on(kB)`. The fleet loses power, and only A
// keeps those changes. Returns the holder's ID.
inline HostId leave_the_will_only_on_a(LostStage& cluster) {
  const std::string stopped = image_on(kA);
  cluster.run_guest(kHolder, stopped, "x");
  cluster.wait(1min);
  const Storage backup = cluster.contents(kB);
  const HostId id = cluster.id_of(kHolder).value();
  const Storage missed = cluster.contents(kC);
  cluster.hide(kHolder, {kC}, 30s);
  EXPECT_TRUE(cluster.release(kHolder, stopped));
  cluster.run_guest(kHolder, image_on(kB), "y");
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.swap_disk(kB, backup);
  cluster.swap_disk(kC, missed);
  return id;
}

}  // namespace tenure::sim
