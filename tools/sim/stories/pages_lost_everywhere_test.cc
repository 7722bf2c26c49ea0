// A505. With the cache, every disk silently loses the page that shows a grant.

#include "protocol/layout/page.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

std::string neighbour_of(const std::string& lease, int nth) {
  for (int number = 0;; ++number) {
    std::string name = fmt::format("other-{}", number);
    if (row_of(LeaseKey::of(name)) == row_of(LeaseKey::of(lease)) && nth-- == 0) return name;
  }
}

// Each host has other names in the row, so every group's note is written again after the loss.
TEST(PagesLostEverywhere, HideNoLeaseFromASearchOrFromALaterNote) {
  for (const HostNumber holder : {0, 1, 2, 3}) {
    Stage cluster({.hosts = 4, .grouping = kTinyGroups});
    cluster.wait(3min);
    const SectorNo page = cluster.layout().page(*cluster.id_of(holder), row_of(LeaseKey::of("vm")));
    const Buffer old = cluster.contents(kA).read(page, 1);
    ASSERT_THAT(cluster.acquire(holder, "vm"), granted());
    cluster.wait(1s);
    for (const DiskNumber disk : {kA, kB, kC}) cluster.contents(disk).write(page, *old);

    for (const HostNumber host : cluster.world.all_hosts()) {
      if (host != holder) EXPECT_THAT(cluster.acquire(host, neighbour_of("vm", host)), granted());
    }
    cluster.wait(1s);
    for (const HostNumber host : cluster.world.all_hosts()) {
      if (host != holder) EXPECT_THAT(cluster.acquire(host, "vm"), busy());
    }
    EXPECT_TRUE(cluster.world.context().reached.contains("search: by the cache"));
  }
}

}  // namespace
}  // namespace tenure::sim
