// A blind joiner reads the whole survey from a slow disk. With a large table that must not take
// long, miss anything, or crowd out a host that needs that disk.

#include "protocol/layout/pulse.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Only the three named hosts run, in a table for 800.
struct LargeTable {
  LargeTable() {
    for (const HostNumber host : kNamed) world.start(host);
    story.wait(1min);
  }
  ~LargeTable() { EXPECT_THAT(story.failures(), testing::IsEmpty()); }

  void cut_the_power() {
    for (const HostNumber host : kNamed) {
      if (story.up(host)) story.kill_host(host);
    }
  }
  bool all_join(Duration limit) {
    for (const HostNumber host : kNamed) world.start(host);
    return world.run_until([&] { return world.members().size() == kNamed.size(); }, limit);
  }

  static constexpr std::array kNamed{kHolder, kRival, kWitness};
  World world{{.hosts = 800, .timers = kRareRenewals}};
  Story story{world};
};

TEST(SlowJoins, TakeFewRoundTripsAfterAPowerLoss) {
  for (const Duration latency : {2s, 3s, 8s, 20s}) {
    SCOPED_TRACE(to_seconds(latency));
    LargeTable cluster;
    cluster.story.slow({kA}, {.latency = latency}, kForGood);
    cluster.cut_the_power();

    EXPECT_TRUE(cluster.all_join(80s + 8 * latency));
  }
}

TEST(SlowJoins, TakeFewRoundTripsBesideBlindPeers) {
  LargeTable cluster;
  cluster.story.slow({kA}, {.latency = 8s}, kForGood);
  cluster.cut_the_power();
  ASSERT_TRUE(cluster.all_join(1h));
  cluster.story.wait(1min);
  cluster.story.kill_host(kRival);
  cluster.world.start(kRival);

  EXPECT_TRUE(
      cluster.world.run_until([&] { return cluster.story.id_of(kRival).has_value(); }, 144s));
}

// The holder's whole life is on A and B alone, and B forgets it. Its record is in the last block.
// A fails the rival's requests for a while, at some moment of its read.
TEST(SlowJoins, MissNoEpochOrGenerationThatOnlyTheSlowDiskShows) {
  const HostId last = host_ids_for(800);
  for (Duration later = 70s; later < 150s; later += 20s) {
    for (const HostId next : {last, HostId{1}}) {
      SCOPED_TRACE(fmt::format("{} s, ID {}", to_seconds(later), next));
      World world({.hosts = 800});
      Story story(world);
      const auto joins = [&](HostNumber host) {
        return world.run_until([&] { return story.id_of(host).has_value(); }, 1h);
      };
      const Storage old_b = world.array(kB).storage();
      story.cut({kHolder}, {kC}, Cut::kErrors, kForGood, Traffic::kWrites);
      world.start(kHolder, {.host_id = last});
      ASSERT_TRUE(joins(kHolder));
      story.wait(5min);
      const AcquireResult first = story.acquire(kHolder, image_on(kB));
      ASSERT_THAT(first, granted());
      const Epoch epoch = world.boot(kHolder)->daemon().node().vitals().epoch;
      story.kill_host(kHolder);
      story.slow({kA}, {.latency = 8s}, kForGood);
      story.begin_doubt(kB);
      story.crash_disk(kB, 1ms, 10ms);
      world.array(kB).storage() = old_b;

      world.start(kRival, {.host_id = next});
      story.wait(later);
      story.cut({kRival}, {kA}, Cut::kErrors, 20s);
      ASSERT_TRUE(joins(kRival));
      const AcquireResult second = story.acquire(kRival, image_on(kB), 5min);
      ASSERT_THAT(second, granted());
      EXPECT_GT(second.generation, first.generation);
      EXPECT_TRUE(next != last || world.boot(kRival)->daemon().node().vitals().epoch > epoch);
      EXPECT_THAT(story.failures(), testing::IsEmpty());
    }
  }
}

// The holder needs disk A, which is that narrow, while 199 hosts boot.
void expect_room_for_the_holder(Stage& cluster, double mib_s) {
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.hide(kHolder, {kB});
  for (HostNumber host = kRival; host < 200; ++host) cluster.kill_host(host);
  cluster.wait(2min);
  cluster.slow({kA}, {.mib_s = mib_s}, kForGood);

  EXPECT_TRUE(cluster.start_all());
  EXPECT_FALSE(cluster.reset_at(kHolder));
}

TEST(SlowJoins, LeaveRoomForAHostThatNeedsTheSlowDisk) {
  Stage cluster({.hosts = 200});
  expect_room_for_the_holder(cluster, 0.9);
}

// B1, which about every other seed shows.
TEST(SlowJoins, LeaveRoomOnANarrowerDisk) {
  for (const uint64_t seed : {1, 2}) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed, .hosts = 200});
    expect_room_for_the_holder(cluster, 0.7);
  }
}

TEST(SlowJoins, LeaveRoomOnANarrowerDiskIfTheExpiryIsLonger) {
  Stage cluster({.hosts = 200, .timers = kRareRenewals});
  expect_room_for_the_holder(cluster, 0.7);
}

TEST(SlowJoins, LeaveRoomOnADiskThatIsNarrowerStill) {
  Stage cluster({.hosts = 200});
  expect_room_for_the_holder(cluster, 0.6);
}

}  // namespace
}  // namespace tenure::sim
