#pragma once

#include "sim/stories/repeated_epochs.h"

namespace tenure::sim {

class OutrankedClaimants : public RepeatedEpochs {
 protected:
  using RepeatedEpochs::RepeatedEpochs;

  // The rival dies with a write in B, which serves reads and holds writes.
  void die_with_a_held_write() {
    ASSERT_THAT(cluster.acquire(kRival, image_on(kB), 5min), granted());
    cluster.stall({kB}, 10min, Traffic::kWrites);
    cluster.wait(1s);
    cluster.kill_host(kRival);
  }

  void expect_the_lease_only_after_a_drain() {
    cluster.world.start(kWitness, {.host_id = id + 1});
    expect_a_drain_on(kWitness);
  }

  // The rival cannot renew, and is reset with a write in B. The witness gives the verdict,
  // and only then does A return.
  void judge_before_the_stray_shows(const std::function<void()>& as_a_returns = [] {}) {
    cluster.kill_disk(kA);
    cluster.world.start(kWitness, {.host_id = id + 1});
    ASSERT_TRUE(cluster.joins(kWitness));
    ASSERT_THAT(cluster.acquire(kRival, image_on(kB), 5min), granted());
    cluster.wait(1min);
    cluster.wait_for_renewal(kRival);
    cluster.wait(1s);
    cluster.fail_sectors({kRival}, {kB, kC}, cluster.layout().pulses(), 1min);
    cluster.wait(35s);
    cluster.stall({kB}, 10min, Traffic::kWrites);
    cluster.wait(13s);
    ASSERT_TRUE(cluster.reset_at(kRival));
    cluster.start_disk(kA);
    as_a_returns();
    cluster.wait(1min);
    ASSERT_TRUE(cluster.up(kWitness));
  }

  void expect_a_drain_on(HostNumber host) {
    EXPECT_THAT(cluster.acquire(host, image_on(kB), 2min), testing::Not(granted()));
    EXPECT_THAT(cluster.acquire(host, image_on(kB), 15min), granted());
  }

  // The rival takes the witness's offer and dies, and then the witness reaches A.
  Generation take_an_offer() {
    cluster.hide(kWitness, {kA}, 5min);
    const Instant returns = cluster.now() + 5min;
    cluster.world.start(kWitness, {.host_id = id + 1});
    const Generation offered = cluster.acquire(kWitness, "vm", 4min).generation;
    cluster.clients(kWitness).offer("vm", [](const std::optional<Ask>& ask) { EXPECT_TRUE(ask); });
    cluster.wait(returns - cluster.now() - 200ms);
    {
      const NoRipening no_ripening(cluster.world);
      EXPECT_THAT(present(kRival, offered), granted());
    }
    cluster.kill_host(kRival);
    return offered;
  }

  AcquireResult present(HostNumber host, Generation generation) {
    return cluster.await(cluster.ask(host, {.lease = "vm", .wait = 2min, .presents = generation}));
  }
};

}  // namespace tenure::sim
