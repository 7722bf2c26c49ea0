// O10. Guests share their host's turn at an array that serves hosts by turns.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

void keep_reading(Runtime& guest) {
  guest.disks()[kB]->read(0, 1, [&guest](auto&& read) {
    if (read) keep_reading(guest);
  });
}

// A is down. B has 2.5 IOPS for each host, so a backlog lasts 13 s, and fails for 1 s a minute.
TEST(GuestBacklogs, ResetNoHost) {
  constexpr uint32_t kHosts = 20;
  Stage cluster({.hosts = kHosts, .queue = disk::QueuePolicy::kFair});
  cluster.wait(1min);
  cluster.kill_disk(kA);
  cluster.slow({kB}, {.latency = 50ms, .iops = 5 * kHosts / 2}, 10min);
  for (int minute = 0; minute < 4 && cluster.resets() == 0; ++minute) {
    std::vector<Runtime*> guests;
    for (const HostNumber host : cluster.world.all_hosts())
      guests.push_back(&cluster.world.start_tool(host));
    cluster.wait(1s);
    for (Runtime* guest : guests) {
      for (int count = 0; count < 33; ++count) guest->process().run([=] { keep_reading(*guest); });
    }
    cluster.wait(1min);
    cluster.cut(cluster.world.all_hosts(), {kB}, Cut::kErrors, 1s);
    cluster.wait(1s);
    for (Runtime* guest : guests) guest->kill();
  }
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
