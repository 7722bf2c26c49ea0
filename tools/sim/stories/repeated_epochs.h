#pragma once

#include "inspect/observer.h"
#include "sim/stories/stage.h"

namespace tenure::sim {

inline std::string problem_on_the_disks(Stage& cluster, const std::string& lease) {
  Runtime& tool = cluster.world.start_tool(kWitness);
  inspect::Observer observer(tool.scheduler(), tool.disks());
  std::string problem;
  const auto look = [&]() -> Task<> {
    const std::vector leases{lease};
    problem = (co_await observer.look(leases)).problem;
  };
  Task<> looking = look();
  tool.process().run([&] { looking.start(); });
  cluster.wait(10s);
  tool.kill();
  return problem;
}

class RepeatedEpochs : public testing::TestWithParam<uint64_t> {
 protected:
  explicit RepeatedEpochs(uint64_t seed = GetParam())
      : cluster({.seed = seed, .hostility = kHostile}) {}

  // The holder joins while C is down, and `history` follows. Then nobody runs, and B forgets it
  // all. The rival, which cannot reach A, starts with the holder's ID.
  void start_after_losing(const std::function<void()>& history) {
    for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
    const Storage old_b = cluster.contents(kB);
    cluster.kill_disk(kC);
    cluster.world.start(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
    history();
    for (const HostNumber host : {kHolder, kWitness}) cluster.kill_host(host);
    cluster.start_disk(kC);
    cluster.swap_disk(kB, old_b);
    cluster.hide(kRival, {kA});
    cluster.world.start(kRival, {.host_id = id});
  }

  void lose(const std::function<void()>& history) {
    start_after_losing(history);
    ASSERT_THAT(cluster.acquire(kRival, lease, 5min), granted());
  }

  bool has_a_claim_begun() {
    const Buffer nonce = cluster.contents(kB).read(cluster.layout().nonce(id), 1);
    return stamp_of(sector_at(*nonce, 0)).epoch != 0;
  }

  // The rival freezes at that point of its claim, and the witness claims the next epoch meanwhile.
  void overtake_the_rival_at_once(Point point) {
    start_after_losing([&] { judge_the_holder(); });
    // The witness connects, and spends its probation frozen, so that it tells the rival nothing.
    cluster.world.start(kWitness, {.host_id = id});
    cluster.freeze_at(kWitness, {Moment::kReadSent, 7}, 1s);
    const auto has_begun = [&] { return has_a_claim_begun(); };
    for (int turn = 0; turn < 600 && !cluster.world.run_until(has_begun, 500ms, 100us); ++turn)
      cluster.freeze(kWitness, Part::kWholeHost, 1s);
    ASSERT_TRUE(has_begun());
    cluster.freeze_at(kRival, point, 8s);
  }

  // The same, but the witness only starts then.
  void overtake_the_rival_at(Point point, const std::function<void()>& history) {
    start_after_losing(history);
    const auto has_begun = [&] { return has_a_claim_begun(); };
    ASSERT_TRUE(cluster.world.run_until(has_begun, 5min, 100us));
    cluster.freeze_at(kRival, point, 8s);
    cluster.world.start(kWitness, {.host_id = id});
  }

  void churn() {
    for (int turn = 0; turn < 20; ++turn) {
      EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), 5min), granted());
      cluster.release(kHolder, image_on(kB));
    }
  }

  void use_a_later_epoch() {
    cluster.reboot(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
  }

  void judge_the_holder(BootOptions witness = {}) {
    cluster.kill_host(kHolder);
    cluster.world.start(kWitness, std::move(witness));
    cluster.wait(3min);
  }

  // The rival runs on, until it is cut off.
  void expect_the_lease_only_after_a_reset() {
    const Story::Call& call = cluster.ask(kWitness, lease, 20min);
    cluster.wait(10min);
    ASSERT_FALSE(call.result);
    ASSERT_EQ(cluster.resets(), 0);
    const Instant cut = cluster.now();
    cluster.hide(kRival, {kB, kC});
    ASSERT_THAT(cluster.await(call), granted());
    ASSERT_TRUE(cluster.reset_at(kRival));
    EXPECT_GT(call.returned, *cluster.reset_at(kRival) + kDrain);
    EXPECT_LT(call.returned, cut + kFailover);
  }

  Stage cluster;
  const HostId id = cluster.unused_id();
  const std::string lease = image_on(kC);
};

}  // namespace tenure::sim
