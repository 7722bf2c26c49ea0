// journal/bugs/T421.md

#include "protocol/layout/page.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

std::string name_in_the_row_of(const std::string& lease) {
  for (int number = 0;; ++number) {
    std::string name = fmt::format("other-{}", number);
    if (row_of(LeaseKey::of(name)) == row_of(LeaseKey::of(lease))) return name;
  }
}

TEST(FarCell, ShowsAGrantWhosePageCameAfterANeighboursNote) {
  Stage cluster({.grouping = kTinyGroups});
  // The holder and the witness share a group.
  cluster.reboot(kHolder, {.host_id = 1});
  cluster.reboot(kWitness, {.host_id = 2});
  cluster.reboot(kRival, {.host_id = 3});
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(2min);
  // With a sharp filter, the rival would know of the holder from its record.
  for (int number = 0; number < 600; ++number)
    cluster.ask(kHolder, Ask{.lease = std::to_string(number)});
  cluster.wait(2min);
  cluster.slow({kC}, {.latency = 40ms}, 20s);
  cluster.wait(10s);

  const Storage old = cluster.contents(kA);
  cluster.world.array(kC).hold_sectors(kHolder, {cluster.layout().pages(), Traffic::kWrites});
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(50ms);
  ASSERT_THAT(cluster.acquire(kWitness, name_in_the_row_of("vm")), granted());
  cluster.wait(300ms);
  cluster.let_go(kHolder);

  cluster.wait(1min);
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  cluster.wait_for_renewal(kRival);
  cluster.roll_back_unseen(kA, old);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

}  // namespace
}  // namespace tenure::sim
