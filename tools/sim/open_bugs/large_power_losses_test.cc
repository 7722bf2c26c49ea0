// journal/bugs/K632.md

#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

// Twenty hosts lose power, on disks that are formatted for 2,000, and one array stays down.
Duration time_to_the_first_grant(uint64_t seed) {
  constexpr HostNumber kHosts = 20;
  World world({.seed = seed, .hosts = 2000, .timers = *Timers::custom(1s, 36s)});
  Story story(world);
  for (HostNumber host = 0; host < kHosts; ++host) world.start(host, {});
  story.wait(1min);
  for (HostNumber host = 0; host < kHosts; ++host) story.kill_host(host);
  story.kill_disk(kA);
  story.wait(2s);

  const Instant back = story.now();
  Calls calls;
  for (HostNumber host = 0; host < kHosts; ++host) {
    world.start(host, {});
    calls.push_back(&story.ask(host, image_on(kC), kLongWait));
  }
  world.run_until([&] { return std::ranges::any_of(calls, &Story::Call::granted); }, 5min);
  expect_none(story.failures());
  return story.now() - back;
}

// A format for 960 takes 41 to 43.5 s.
TEST(LargeFormat, GrantsAsSoonAfterAPowerLossWithAnArrayDown) {
  for (uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed)
    EXPECT_LT(to_seconds(time_to_the_first_grant(seed)), 44);
}

}  // namespace
}  // namespace tenure::sim
