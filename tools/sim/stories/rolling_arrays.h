#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

class RollingArrays : public testing::TestWithParam<uint64_t> {
 protected:
  // The holder joins blind. C returns to get its tagged record, and goes down again.
  RollingArrays() {
    cluster.kill_disk(kC);
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    cluster.kill_host(kHolder);
    join(kHolder, id);
    join(kWitness, id + 1);
    cluster.start_disk(kC);
    cluster.wait(3min);
    cluster.kill_disk(kC);
  }

  void join(HostNumber host, HostId wanted) {
    cluster.world.start(host, {.host_id = wanted});
    ASSERT_TRUE(cluster.joins(host));
  }

  void leave() {
    cluster.world.boot(kHolder)->stop();
    ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 5min));
  }

  // C still has the tagged record, and B alone is no majority of successors.
  void expect_no_dispute() {
    cluster.wait(2min);
    cluster.start_disk(kC);
    cluster.wait(3min);
    cluster.kill_disk(kA);
    join(kHolder, other);
    EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
  }

  Stage cluster{{.seed = GetParam()}};
  const HostId id = cluster.unused_id();
  const HostId other = (id + 1) % cluster.layout().host_ids + 1;
};

}  // namespace tenure::sim
