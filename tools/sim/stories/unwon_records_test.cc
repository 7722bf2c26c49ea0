// C1. The verdict on a claim that failed needs no record.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BadRecords, OfAnIdThatNobodyWonHoldUpNoAcquire) {
  Stage cluster({.hosts = 4});
  const HostId id = cluster.unused_id();
  // As two hosts leave it that start together, and both lose.
  const Buffer headers = cluster.contents(kB).read(Layout::kHeaders.first, 2);
  const Extent door =
      ExtentBuilder(decode_headers(*headers).cluster.id, cluster.layout().door(id, 1))
          .begin_sector({1, 0})
          .finish();
  for (const DiskNumber disk : {kA, kB, kC}) cluster.contents(disk).write(door.first, *door.data);

  cluster.kill_disk(kC);
  cluster.contents(kA).spoil(cluster.layout().record(id));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 5min), granted());
}

}  // namespace
}  // namespace tenure::sim
