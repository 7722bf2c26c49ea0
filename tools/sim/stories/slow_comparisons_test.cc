// B may have forgotten a door that only A still shows. A host that reaches B and C trusts them
// blind after a wait, so the door must be on C's board by then, even if A is as slow as it may be.

#include "protocol/layout/header.h"
#include "protocol/layout/notices.h"
#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

const Duration kBlindTrustWaits = kDefaultTimers.fence + 2s;

struct LargeTableOnASlowDisk : testing::Test {
  static constexpr uint32_t kHosts = 800;
  static constexpr HostNumber kRunning = 20;

  LargeTableOnASlowDisk() {
    for (HostNumber host = kRunning; host < kHosts; ++host) {
      free_ids.push_back(cluster.id_of(host).value());
      cluster.kill_host(host);
    }
    std::ranges::sort(free_ids);
    cluster.wait(2min);
    cluster.slow({kA}, {.latency = 2s}, kForGood);
    cluster.wait(2min);
  }

  void close_a_door_on_a(HostId id) {
    const Buffer headers =
        cluster.contents(kC).read(Layout::kHeaders.first, Layout::kHeaders.count);
    const SectorNo door = layout.door(id, 2);
    ExtentBuilder out(decode_headers(*headers).cluster.id, door);
    cluster.contents(kA).write(door, *out.begin_sector({2, 0}).finish().data);
    unposted[id] = cluster.now();
  }

  void wait_a_second() {
    cluster.wait(1s);
    std::erase_if(unposted, [this](const auto& door) {
      const auto& [id, closed] = door;
      longest = std::max(longest, cluster.now() - closed);
      const Buffer page = cluster.contents(kC).read(layout.notice_page(id), 1);
      return decode_notices(sector_at(*page, 0))[Layout::place_in_notice_page(id)].claimed == 2;
    });
  }

  Duration longest_time_to_post() {
    while (!unposted.empty() && longest < 5min) wait_a_second();
    return longest;
  }

  Stage cluster{{.hosts = kHosts}};
  const Layout layout = cluster.layout();
  std::vector<HostId> free_ids;
  std::map<HostId, Instant> unposted;
  Duration longest{};
};

// Some doors close just after the comparison has passed them.
TEST_F(LargeTableOnASlowDisk, IsComparedInTimeWhileAnotherDiskIsAway) {
  cluster.kill_disk(kB);
  cluster.wait(2min);
  for (size_t i = 0; i < 200; ++i) {
    close_a_door_on_a(free_ids[i * 37 % free_ids.size()]);
    wait_a_second();
  }

  EXPECT_LT(longest_time_to_post(), kBlindTrustWaits);
}

// No host has the job yet, and the last ID is compared last. That takes longer than the wait, which
// a blind host allows for: see docs/dev/safety.md.
TEST_F(LargeTableOnASlowDisk, IsComparedInTimeWhenAnotherDiskGoesAway) {
  close_a_door_on_a(free_ids.back());
  cluster.kill_disk(kB);

  EXPECT_LT(longest_time_to_post(), 46s);
}

// Every disk answers, so only an audit can find the door.
TEST_F(LargeTableOnASlowDisk, IsAuditedInTimeWhenAnotherDiskReconnects) {
  close_a_door_on_a(free_ids.back());
  const Storage same_b = cluster.contents(kB);
  cluster.swap_disk(kB, same_b);

  EXPECT_LT(longest_time_to_post(), kBlindTrustWaits);
}

}  // namespace
}  // namespace tenure::sim
