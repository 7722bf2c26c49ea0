// What a maintenance keeps, it keeps wherever it is interrupted, and however often.

#include "protocol/admin/remains.h"
#include "protocol/layout/notices.h"
#include "sim/stories/lost_stage.h"
#include "sim/stories/retiming.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;

const MaintenanceOptions kWithoutC{.without = DiskSet().set(kC)};

void stop_all(Stage& cluster) {
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(5s);
}

Chore<Maintained> maintain(Stage& cluster, MaintenanceOptions options = {}) {
  stop_all(cluster);
  Maintainer run(cluster.world, kWitness, std::move(options));
  run.await();
  return run.result().value();
}

// Plays the story once for each write of a maintenance, at which `interrupt` kills it.
using Interrupt = std::function<void(Stage&, MaintenanceOptions)>;
void at_each_write(const std::function<void(const Interrupt&)>& story) {
  uint32_t nth = 1;
  for (bool ended = false; !ended && !testing::Test::HasFailure(); ++nth) {
    SCOPED_TRACE(fmt::format("write {}", nth));
    ended = true;
    story([&](Stage& cluster, MaintenanceOptions options) {
      stop_all(cluster);
      Maintainer run(cluster.world, kWitness, std::move(options));
      if (run.upon_write(nth, [&] { run.kill(); }, [](DiskNumber) { return Layout::scratch(); }))
        ended = false;
    });
  }
  EXPECT_GT(nth, 20);
}

TEST(InterruptedMaintenance, KeepsTheFloorThoughTheWallClockIsUnset) {
  at_each_write([](const Interrupt& interrupt) {
    Stage cluster;
    cluster.world.context().wall_errors[kWitness] = -std::chrono::years(50);
    cluster.wait(1min);
    const Generation last = cluster.acquire(kHolder, "vm").generation;
    interrupt(cluster, {.date_is_right = true});
    EXPECT_GE(maintain(cluster, {.date_is_right = true}).value().cluster.floor, last + kLeap);
  });
}

// K409.
TEST(InterruptedMaintenance, KeepsTheTimersThatWereSet) {
  at_each_write([](const Interrupt& interrupt) {
    RetimedStage cluster;
    ASSERT_THAT(cluster.set_timers("patient"), succeeded());
    interrupt(cluster, {});
    EXPECT_EQ(maintain(cluster).value().cluster.timers, profile("patient"));
  });
}

TEST(InterruptedMaintenance, KeepsAnArrayGone) {
  at_each_write([](const Interrupt& interrupt) {
    Stage cluster;
    cluster.kill_disk(kC);
    cluster.wait(1min);
    ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
    interrupt(cluster, kWithoutC);
    ASSERT_TRUE(maintain(cluster, kWithoutC));
    ASSERT_TRUE(cluster.start_all());
    EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1min), granted());
  });
}

TEST(InterruptedMaintenance, KeepsTheSizeOfTheWills) {
  at_each_write([](const Interrupt& interrupt) {
    Stage cluster;
    ASSERT_TRUE(maintain(cluster, {.will_sectors = 40}));
    interrupt(cluster, {.hosts = 2});
    EXPECT_EQ(maintain(cluster, {.hosts = 2}).value().cluster.layout.will_sectors, 40);
  });
}

// K213.
TEST(InterruptedMaintenance, TakesNoRetiredLunBack) {
  at_each_write([](const Interrupt& interrupt) {
    Stage cluster;
    const Storage retired = cluster.contents(kC);
    cluster.swap_disk(kC, cluster.world.blank_disk());
    cluster.wait(5s);
    ASSERT_TRUE(cluster.repair(kRival, kC, true));
    cluster.wait(1min);
    interrupt(cluster, {});
    cluster.world.array(kC).divert(kWitness, retired);
    const Chore<Maintained> done = maintain(cluster);
    ASSERT_FALSE(done);
    EXPECT_THAT(done.error().reason, HasSubstr("disk 2 has been replaced"));
  });
}

// K214.
TEST(InterruptedMaintenance, KeepsTheLostGuestsThoughADiskMissedTheLastOne) {
  at_each_write([](const Interrupt& interrupt) {
    LostStage cluster;
    cluster.run_guest(kHolder, "db", "x");
    cluster.wait(2s);
    ASSERT_TRUE(maintain(cluster, {.keep_lost = true, .without = kWithoutC.without}));
    interrupt(cluster, {.keep_lost = true});
    interrupt(cluster, {.keep_lost = true});
    ASSERT_TRUE(maintain(cluster, {.keep_lost = true}));
    ASSERT_TRUE(cluster.start_all());
    EXPECT_THAT(cluster.names(kRival), ElementsAre("db"));
    EXPECT_EQ(cluster.body(kRival, "db"), "x");
  });
}

TEST(InterruptedMaintenance, TakesNoWordOfADrainFromADiskThatMayBeRetired) {
  at_each_write([](const Interrupt& interrupt) {
    Stage cluster;
    ASSERT_TRUE(maintain(cluster, kWithoutC));
    interrupt(cluster, {});
    interrupt(cluster, {});
    const Label label = decode_headers(*cluster.contents(kC).read(Layout::kHeaders.first, 2));
    if (label.state != Label::State::kSealed) return;
    ASSERT_TRUE(maintain(cluster));
    const Buffer notices = cluster.contents(kA).read(cluster.layout().notice_page(1), 1);
    const Notice duty = decode_notices(sector_at(*notices, 0)).front();
    EXPECT_EQ(duty.retired, 1);
    EXPECT_FALSE(duty.drained[kC]);
  });
}

}  // namespace
}  // namespace tenure::sim
