// What maintenance and repairs cannot see.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

// G6d. The machine's timers stop with it, so nothing kills the run.
TEST(PausedMaintenance, LeavesTheOnlyDiskWhole) {
  for (uint32_t nth = 1; !HasFailure(); ++nth) {
    Stage stage({.disks = 1});
    for (const HostNumber host : stage.world.all_hosts()) stage.kill_host(host);
    stage.wait(5s);
    Maintainer first(stage.world, kWitness, {});
    const auto pause = [&](DiskNumber) { first.process().freeze(5min); };
    const auto pause_at_the_next = [&] { stage.when(kWitness, Moment::kWriteSent, pause); };
    first.upon_write(nth, pause_at_the_next, [](DiskNumber) { return Layout::scratch(); });
    stage.world.run_until([&] { return !first.process().running(); }, 5min);
    if (first.result()) break;
    Maintainer(stage.world, kRival, {}).await();
    stage.wait(6min);

    EXPECT_TRUE(stage.start_all(3min)) << "paused after write " << nth;
  }
}

// G6c. Every host has been given the new address, so none sees that the old array still runs.
TEST(Repair, IsRefusedWhileAnImageIsOnAnOldArrayThatNoHostLists) {
  Stage stage;
  stage.wait(2min);
  stage.acquire(kHolder, image_on(kC));
  stage.swap_disk(kC, stage.world.blank_disk());
  stage.wait(5s);
  for (const HostNumber host : stage.world.all_hosts()) stage.kill_daemon(host, 100ms);
  stage.wait(1min);

  EXPECT_FALSE(stage.repair(kRival, kC));
}

}  // namespace
}  // namespace tenure::sim
