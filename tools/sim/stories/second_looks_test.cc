// An audit posts the records that a majority lacks, but not those whose writes were only under way.

#include "protocol/layout/notices.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

Generation posted_for(Stage& cluster, HostNumber host) {
  const HostId id = cluster.id_of(host).value();
  const Buffer page = cluster.contents(kB).read(cluster.layout().notice_page(id), 1);
  return decode_notices(sector_at(*page, 0))[Layout::place_in_notice_page(id)].highest;
}

// The disk that returns answers last, and so has the newest copy of many records.
TEST(SecondLooks, KeepBusyHostsOffTheBoard) {
  constexpr HostNumber kHosts = 12;
  Stage cluster({.hosts = kHosts});
  cluster.wait(1min);
  for (HostNumber host = 0; host < kHosts; ++host)
    cluster.hold_sectors(host, {kA}, {cluster.layout().board(), Traffic::kAll}, 1s);
  cluster.crash_disk(kA, 1ms, 100ms);
  for (int turn = 0; turn < 600; ++turn) {
    cluster.campaign(turn % kHosts, std::to_string(turn));
    cluster.wait(5ms);
  }
  cluster.wait(20s);
  for (HostNumber host = 0; host < kHosts; ++host) {
    EXPECT_EQ(cluster.state_of(kA, host), DiskState::kOk) << host;
    EXPECT_EQ(posted_for(cluster, host), 0) << host;
  }
}

TEST(SecondLooks, LeaveNoLostRecordOfARunningHostUnposted) {
  Stage cluster;
  cluster.wait(1min);
  const Storage before = cluster.contents(kA);
  cluster.hide(kHolder, {kC});
  const AcquireResult held = cluster.acquire(kHolder, "vm", 10s);
  ASSERT_THAT(held, granted());
  cluster.hide(kHolder, {kA, kB}, 15s);
  cluster.swap_disk(kA, before);
  cluster.wait(10s);
  EXPECT_GE(posted_for(cluster, kHolder), held.generation);
}

}  // namespace
}  // namespace tenure::sim
