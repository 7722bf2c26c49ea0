#pragma once

// Scenes whose strict forms fail on some seeds. Each has a story, and an expected failure in
// open_bugs/unlucky_draws_test.cc that tries many seeds.

#include "sim/stories/rings.h"

namespace tenure::sim {

// All but the first host reboot, after `choose_the_moment`. The format has a cache.
inline void expect_to_join_beside_a_survivor(HostNumber hosts, uint64_t seed,
                                             const std::function<void(Story&)>& choose_the_moment) {
  World world({.seed = seed, .hosts = 1000});
  Story cluster(world);
  for (HostNumber host = 0; host < hosts; ++host) world.start(host);
  cluster.wait(45s);
  choose_the_moment(cluster);
  for (HostNumber host = 1; host < hosts; ++host) {
    cluster.kill_host(host);
    world.start(host);
  }
  cluster.wait(5s);
  EXPECT_EQ(world.members().size(), hosts) << seed;
  expect_none(cluster.failures());
}

// Crashes spend the holder's slots, and then no connection lasts for a drain check.
inline void expect_to_serve_through_breaks(int breaks, uint64_t seed) {
  Stage cluster({.seed = seed});
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 30ms}, kForGood);
  const auto is_regaining = [&] {
    return cluster.world.boot(kHolder)->daemon().node().vitals().regains_slots;
  };
  while (!is_regaining()) {
    ASSERT_TRUE(sends_a_pulse(cluster, 1min));
    cluster.kill_daemon(kHolder, 500ms);
    cluster.wait(510ms);
  }
  for (int blip = 0; blip < breaks; ++blip) {
    cluster.blip({kHolder}, {kA, kB, kC});
    for (int look = 0; look < 15; ++look, cluster.wait(100ms)) {
      ASSERT_TRUE(cluster.up(kHolder));
      ASSERT_FALSE(blip > 12 && is_regaining());
    }
  }
}

// The holder joined blind, has `image_on(kA)`, and now reaches only A.
inline void leave_a_blind_holder_one_disk(Stage& cluster) {
  cluster.kill_disk(kC);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.reboot(host);
  {
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 5min), granted());
  }
  ASSERT_TRUE(cluster.start_all());
  cluster.start_disk(kC);
  cluster.wait(3min);
  cluster.hide(kHolder, {kB, kC});
  cluster.ask(kHolder, "other");
}

// C stalls for three minutes. The holder is granted images on A and on C, and dies a second later.
inline void die_with_unmarked_claims(Stage& stage) {
  stage.stall({kC}, 3min);
  const Story::Call& near = stage.ask(kHolder, image_on(kA));
  const Story::Call& far = stage.ask(kHolder, image_on(kC));
  ASSERT_TRUE(stage.world.run_until([&] { return near.granted() && far.granted(); }, 5s, 10us));
  stage.hide(kHolder, {kA, kB});
  stage.wait(1s);
  ASSERT_EQ(stage.view(kWitness, {image_on(kC)}).leases.at(0).state, LeaseStatus::State::kClaimed);
  stage.kill_host(kHolder);
}

}  // namespace tenure::sim
