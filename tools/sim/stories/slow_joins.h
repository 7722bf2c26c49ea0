#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// The holder needs disk A, which is that narrow, while 199 hosts boot.
inline void expect_room_for_the_holder(Stage& cluster, double mib_s) {
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.hide(kHolder, {kB});
  for (HostNumber host = kRival; host < 200; ++host) cluster.kill_host(host);
  cluster.wait(2min);
  cluster.slow({kA}, {.mib_s = mib_s}, kForGood);

  EXPECT_TRUE(cluster.start_all());
  EXPECT_FALSE(cluster.reset_at(kHolder));
}

}  // namespace tenure::sim
