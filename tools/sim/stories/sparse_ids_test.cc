// The disks are formatted for 800 hosts. Nothing may depend on which IDs the few that run have.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::IsEmpty;
using testing::Not;

struct SparseIds : testing::Test {
  ~SparseIds() override { EXPECT_THAT(story.failures(), IsEmpty()); }

  void start(HostNumber count, HostId step) {
    for (HostNumber host = 0; host < count; ++host)
      world.start(host, {.host_id = (host + 1) * step});
    story.wait(1min);
  }
  size_t live_hosts_seen_by(HostNumber host) {
    return std::ranges::count(story.status(host).value().hosts, HostStatus::State::kLive,
                              &HostStatus::state);
  }

  World world{{.hosts = 800}};
  Story story{world};
};

TEST_F(SparseIds, TheLowestTakesTheWordOfAFarOne) {
  start(4, 200);
  story.kill_disk(kA);
  story.kill_daemon(0, 100ms);
  story.wait(25s);
  EXPECT_THAT(story.acquire(0, image_on(kA)), granted());
}

TEST_F(SparseIds, OneHostThatKeptItsConnectionsEndsEverybodysBlindness) {
  start(30, 1);
  story.kill_disk(kA);
  for (HostNumber host = 0; host < 29; ++host) story.kill_daemon(host, 100ms);
  story.wait(3min);
  EXPECT_THAT(story.acquire(0, image_on(kA)), granted());
}

TEST_F(SparseIds, SnapshotsAreNoticedThoughTheLowestLackTheThirdDisk) {
  constexpr HostNumber kStray = 12;
  start(kStray, 1);
  story.cut({0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, {kC}, Cut::kLoseRequests, kForGood);
  story.wait(1min);
  for (const DiskNumber disk : {kA, kB})
    story.divert({kStray}, disk, world.array(disk).storage(), kForGood);
  story.wait(1min);
  ASSERT_THAT(story.acquire(0, "vm"), granted());
  world.start(kStray);
  EXPECT_THAT(story.acquire(kStray, "vm", 30s), Not(granted()));
}

// Only the highest ID can tell. The joiner must know before it has joined.
TEST_F(SparseIds, SnapshotsAreNoticedInTheFirstAuditThoughOnlyOneHostHasTheThirdDisk) {
  constexpr HostNumber kStray = 50;
  start(kStray, 1);
  for (HostNumber host = 0; host < kStray - 1; ++host)
    story.cut({host}, {kC}, Cut::kLoseRequests, kForGood);
  story.wait(1min);
  for (const DiskNumber disk : {kA, kB})
    story.divert({kStray}, disk, world.array(disk).storage(), kForGood);
  story.wait(1min);
  ASSERT_THAT(story.acquire(0, "vm"), granted());
  world.start(kStray);
  story.wait(100ms);
  EXPECT_EQ(world.boot(kStray)->daemon().node().vitals().disks.at(kA).status.state,
            DiskState::kUnshared);
  EXPECT_THAT(story.acquire(kStray, "vm", 3min), Not(granted()));
}

TEST_F(SparseIds, ADeathIsNoticedThoughEveryIdIsAMultipleOf16) {
  start(66, 16);
  story.kill_host(65);
  story.wait(kFailover);
  EXPECT_EQ(live_hosts_seen_by(0), 65);
}

struct LoneSurvivor : SparseIds, testing::WithParamInterface<HostNumber> {};

TEST_P(LoneSurvivor, FindsEveryOtherHostDead) {
  start(200, 5);
  for (HostNumber host = 0; host < 200; ++host) {
    if (host != GetParam()) story.kill_host(host);
  }
  story.wait(110s);
  EXPECT_EQ(live_hosts_seen_by(GetParam()), 1);
}

TEST_P(LoneSurvivor, FindsThemDeadWhenTheyAreNumberedFromOne) {
  start(66, 1);
  for (HostNumber host = 0; host < 66; ++host) {
    if (host != GetParam()) story.kill_host(host);
  }
  story.wait(70s);
  EXPECT_EQ(live_hosts_seen_by(GetParam()), 1);
}

INSTANTIATE_TEST_SUITE_P(Hosts, LoneSurvivor, testing::Values(0, 1));

}  // namespace
}  // namespace tenure::sim
