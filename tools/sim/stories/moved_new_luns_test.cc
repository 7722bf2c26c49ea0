// An array gives a LUN's number to another while a format or a repair fills it.

#include "protocol/admin/format.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(MovedLuns, ARepairStopsAfterTheWritesThatAreOnTheirWay) {
  Stage cluster({.hostility = {.numbers_luns = true}});
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  std::optional<Result<>> repaired;
  cluster.clients(kRival).repair_disk(kC, [&](Result<> result) { repaired = result; }, true);
  const auto is_filling = [&] {
    return !is_blank(*cluster.contents(kC).read(cluster.layout().front().end(), 1));
  };
  ASSERT_TRUE(cluster.world.run_until(is_filling, 1min, 10us));
  cluster.move_lun(kC, 0x5a);
  const Range front = cluster.layout().front();
  const Buffer before = cluster.contents(kC).read(front.first, front.count);

  ASSERT_TRUE(cluster.world.run_until([&] { return repaired.has_value(); }, 1min));
  EXPECT_FALSE(*repaired);
  EXPECT_TRUE(*cluster.contents(kC).read(front.first, front.count) == *before);
}

TEST(MovedLuns, SoDoesAFormat) {
  Stage cluster({.hostility = {.numbers_luns = true}});
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.contents(kC) = cluster.world.blank_disk();
  Runtime& runtime = cluster.world.start_tool(kRival);
  std::optional<Result<>> formatted;
  const auto format = [&]() -> Task<> {
    const std::vector<Disk*> disks{runtime.disks().at(kC)};
    formatted = co_await format_disks(runtime.scheduler(), disks, {*Timers::profile("fast"), 2});
  };
  std::optional<Task<>> task;
  runtime.process().run([&] { task.emplace(format()).start(); });
  const auto has_begun = [&] { return !is_blank(*cluster.contents(kC).read(0, 1)); };
  EXPECT_TRUE(cluster.world.run_until(has_begun, 1min, 10us));
  const Buffer before = cluster.move_lun(kC, 0x5a).read(Layout::kHeaders.first, 64);

  EXPECT_TRUE(cluster.world.run_until([&] { return formatted && !*formatted; }, 1min));
  EXPECT_TRUE(*cluster.contents(kC).read(Layout::kHeaders.first, 64) == *before);
  runtime.kill();
}

}  // namespace
}  // namespace tenure::sim
