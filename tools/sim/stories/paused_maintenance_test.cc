// The machine that runs `tenure maintain` is paused, and its timers with it, so nothing kills the
// run. The operator starts another elsewhere. The cluster has one disk.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class Stopped : public Stage {
 public:
  Stopped() : Stage({.disks = 1}) {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
    wait(5s);
  }
};

// Those of a run's writes that are no probes, counted among them all.
std::vector<uint32_t> writes_of_a_run() {
  Stopped stage;
  std::vector<uint32_t> writes;
  uint32_t landed = 0;
  Traps::Action count = [&](DiskNumber) {
    ++landed;
    if (!Layout::scratch().contains(stage.contents(kA).last_written())) writes.push_back(landed);
    stage.when(kWitness, Moment::kWriteLanded, count);
  };
  stage.when(kWitness, Moment::kWriteLanded, count);
  EXPECT_TRUE(Maintainer(stage.world, kWitness, {.machine = 1}).await());
  stage.world.context().traps.clear();
  return writes;
}

TEST(PausedMaintenance, LeavesTheOnlyDiskWhole) {
  for (const uint32_t nth : writes_of_a_run()) {
    SCOPED_TRACE(nth);
    Stopped stage;
    Maintainer first(stage.world, kWitness, {.machine = 1});
    stage.upon(kWitness, {Moment::kWriteSent, nth}, [&] { first.process().freeze(5min); });
    Maintainer second(stage.world, kRival, {.machine = 2});
    if (!second.await()) EXPECT_THAT(second.result()->error().reason, HasSubstr("--take-over"));
    stage.wait(7min);
    if (!first.succeeded() && !second.succeeded())
      EXPECT_TRUE(Maintainer(stage.world, kWitness, {.machine = 1}).await());

    EXPECT_TRUE(stage.start_all(3min));
  }
}

TEST(PausedMaintenance, IsTakenOverOnTheOperatorsWord) {
  Stopped stage;
  Maintainer first(stage.world, kWitness, {.machine = 1});
  stage.wait(30s);
  first.kill();
  EXPECT_FALSE(Maintainer(stage.world, kRival, {.machine = 2}).await());
  EXPECT_TRUE(Maintainer(stage.world, kRival, {.machine = 2, .take_over = true}).await());
  EXPECT_TRUE(Maintainer(stage.world, kHolder, {.machine = 3}).await());
}

TEST(PausedMaintenance, HostsMendItsLateAnnouncement) {
  Stopped stage;
  const SectorNo second_copy = Layout::kHeaders.first + 1;
  Maintainer run(stage.world, kWitness, {.machine = 1});
  Buffer announcement;
  stage.upon(kWitness, {Moment::kWriteLanded, 1},
             [&] { announcement = stage.contents(kA).read(second_copy, 1); });
  ASSERT_TRUE(run.await());
  stage.contents(kA).write(second_copy, *announcement);
  ASSERT_TRUE(Maintainer(stage.world, kRival, {.machine = 2}).await());
  stage.contents(kA).write(second_copy, *announcement);

  ASSERT_TRUE(stage.start_all());
  stage.wait(5min);
  EXPECT_NE(*stage.contents(kA).read(second_copy, 1), *announcement);
}

}  // namespace
}  // namespace tenure::sim
