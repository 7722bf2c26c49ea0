// A disk's flags and notes count only once some host has audited the pages.

#include "protocol/layout/notices.h"
#include "sim/stories/rings.h"
#include "sim/world/instant_rival.h"

namespace tenure::sim {
namespace {

class Audited : public Stage {
 public:
  explicit Audited(Setup setup = {.hostility = kHostile, .grouping = kTinyGroups}) : Stage(setup) {}

  Voucher word_of(HostNumber host, DiskNumber disk) {
    return pulse_at(*this, disk, slot_of(*this, host)).cache.word;
  }
  bool all_vouch(Duration limit, const Disks& disks = {kA, kB, kC}, Voucher word = Voucher::kFull) {
    const auto vouches = [&](HostNumber host) {
      const auto is_on = [&](DiskNumber disk) { return word_of(host, disk) == word; };
      return id_of(host) && std::ranges::all_of(disks, is_on);
    };
    return world.run_until([&] { return std::ranges::all_of(world.hosts_up(), vouches); }, limit);
  }
  bool is_vouched_for_within(DiskNumber disk, Duration limit) {
    return world.run_until([&] { return rival_.cached().test(disk); }, limit);
  }
  // The disk restarts, with only those regions as they were.
  void forget(DiskNumber disk, Storage old, const std::vector<Range>& regions) {
    Storage torn = contents(disk);
    for (const auto [first, count] : regions) torn.write(first, *old.read(first, count));
    swap_disk(disk, torn);
  }
  // Since the last such call.
  bool has_reached(const std::string& branch) { return world.context().reached.erase(branch) > 0; }

 private:
  InstantRival rival_{world};
};

TEST(PageAudit, ServesANewClusterWithinSeconds) {
  for (const uint32_t hosts : {1, 3, 40}) {
    Audited cluster({.hosts = hosts, .grouping = {8, 8, 0}});
    EXPECT_TRUE(cluster.all_vouch(12s)) << hosts;
  }
}

TEST(PageAudit, IsMadeByOneHostForAllOnceArraysHaveRestarted) {
  Audited cluster({.hosts = 200, .grouping = {.cache_above = 256}});
  ASSERT_TRUE(cluster.all_vouch(12s));
  cluster.wait(10s);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.crash_disk(disk, 1ms, 10ms);
  cluster.wait(3s);
  ASSERT_EQ(cluster.word_of(kHolder, kA), Voucher::kNone);
  cluster.has_reached("cache: audited the pages");
  int audits = 0;
  for (const Instant end = cluster.now() + 12s; cluster.now() < end; cluster.wait(1ms))
    audits += cluster.has_reached("cache: audited the pages") ? 1 : 0;
  EXPECT_TRUE(cluster.all_vouch(0s));
  EXPECT_EQ(audits, 1);
}

// A twentieth of the hosts run, on narrow arrays. The audit is held up until ballots fill those.
TEST(PageAudit, IsNotStarvedByTheBallotsOfALargeFleet) {
  constexpr HostNumber kRunning = 50;
  World world({.hosts = 1000, .speed = {.mib_s = 50}});
  Story story(world);
  InstantRival rival(world);
  const Range first_flag{world.setup().layout().flag(0, 0)};
  for (HostNumber host = 0; host < kRunning; ++host) {
    world.start(host, {.host_id = 1 + 26 * host});
    story.fail_sectors({host}, {kA, kB, kC}, first_flag, 25s);
  }
  const Instant freed = world.now() + 25s;
  story.wait(15s);
  for (int asked = 0; rival.cached().count() < 2 && world.now() < freed + 45s;
       ++asked, story.wait(8ms)) {
    const std::string lease = std::to_string(asked);
    if (row_of(LeaseKey::of(lease)) != 0)
      story.ask(asked % kRunning, {.lease = lease, .wait = 1min, .hold = 10ms});
  }
  EXPECT_LT(to_seconds(world.now() - freed), 12);
}

TEST(PageAudit, IsNotRepeatedForADaemonThatRestarts) {
  Audited cluster;
  ASSERT_TRUE(cluster.all_vouch(12s));
  ASSERT_TRUE(cluster.has_reached("cache: audited the pages"));
  for (const HostNumber host : cluster.world.all_hosts()) {
    cluster.kill_daemon(host, 100ms);
    cluster.wait(10s);
    EXPECT_TRUE(cluster.all_vouch(0s));
  }
  EXPECT_FALSE(cluster.has_reached("cache: audited the pages"));
}

TEST(PageAudit, IsTakenOverIfItsHostDies) {
  Audited cluster;
  const auto auditor = [&] {
    return decode_marks(sector_at(*cluster.contents(kA).read(cluster.layout().marks(), 1), 0))
        .auditor;
  };
  ASSERT_TRUE(cluster.all_vouch(12s));
  const Marks::Auditor before = auditor();
  cluster.crash_disk(kB, 1ms, 10ms);
  ASSERT_TRUE(cluster.world.run_until([&] { return auditor() != before; }, 10s));
  for (const HostNumber host : cluster.world.all_hosts()) {
    if (cluster.id_of(host) == auditor().id) cluster.kill_host(host);
  }
  EXPECT_TRUE(cluster.is_vouched_for_within(kB, 15s));
}

TEST(PageAudit, ListsAnUnpagedHostAgain) {
  Audited cluster;
  ASSERT_TRUE(cluster.all_vouch(12s));
  const Storage old = cluster.contents(kB);
  cluster.hide(kHolder, {kC});
  for (size_t number = 0, held = 0; held <= Page::kMostSlots; ++number) {
    const std::string lease = std::to_string(number);
    if (row_of(LeaseKey::of(lease)) != 0) continue;
    ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = lease})), granted());
    ++held;
  }
  cluster.forget(kB, old, {cluster.layout().head()});
  EXPECT_TRUE(cluster.is_vouched_for_within(kB, 15s));
}

TEST(PageAudit, HasALiveHostFindItsLostPages) {
  Audited cluster;
  ASSERT_TRUE(cluster.all_vouch(12s));
  const std::array old{cluster.contents(kA), cluster.contents(kB)};
  for (int number = 0; number < 500; ++number) cluster.ask(kHolder, {std::to_string(number)});
  cluster.wait(5s);
  for (const DiskNumber disk : {kA, kB}) {
    cluster.forget(disk, old[disk], {{cluster.layout().page(*cluster.id_of(kHolder), 40)}});
    EXPECT_TRUE(cluster.is_vouched_for_within(disk, 35s));
  }
}

// Its last record is on A and B, and its gate on B and C.
TEST(PageAudit, PostsADeadHostBehindALostGate) {
  constexpr HostId kGated = 20;
  Audited cluster({.grouping = kTinyGroups, .ids = kGated});
  cluster.wait(10s);
  const Storage old = cluster.contents(kA);
  cluster.reboot(kHolder, {.host_id = kGated});
  ASSERT_TRUE(cluster.all_vouch(1min));
  cluster.hide(kHolder, {kC});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  const Range gate{cluster.layout().gate(cluster.layout().gate_of(kGated))};
  cluster.kill_host(kHolder);
  cluster.wait(kFailover);
  cluster.forget(kA, old, {gate});
  // No mending of it lasts.
  const Buffer closed = cluster.contents(kA).read(gate.first, 1);
  const auto is_posted = [&] {
    cluster.contents(kA).write(gate.first, *closed);
    return cluster.has_reached("page audit: posted a laggard");
  };
  EXPECT_TRUE(cluster.world.run_until(is_posted, 30s, 100us));
}

// One full row makes the holder unpaged. It writes no other page again as it leaves the list.
TEST(PageAudit, FindsTheLostPageOfAHostThatIsUnpagedForNow) {
  Audited cluster;
  ASSERT_TRUE(cluster.all_vouch(12s));
  const size_t row = row_of(LeaseKey::of("vm"));
  const Storage old = cluster.contents(kB);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.wait(10s);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  std::string ballast;
  for (size_t number = 0, held = 0; held <= Page::kMostSlots; ++number) {
    ballast = std::to_string(number);
    const bool fills_the_row = row_of(LeaseKey::of(ballast)) == (row + 1) % Layout::kRows;
    if (fills_the_row || number < 300) cluster.ask(kHolder, {.lease = ballast});
    held += fills_the_row ? 1 : 0;
  }
  cluster.wait(10s);
  cluster.forget(kB, old, {{cluster.layout().page(*cluster.id_of(kHolder), row)}});
  ASSERT_TRUE(cluster.is_vouched_for_within(kB, 1min));
  cluster.wait(10s);
  ASSERT_TRUE(cluster.release(kHolder, ballast));
  cluster.wait(3s);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

TEST(PageAudit, WaitsUntilALostGateIsWrittenAgain) {
  constexpr HostId kGated = 20;
  Audited cluster({.grouping = kTinyGroups, .ids = kGated});
  const std::array old{cluster.contents(kA), cluster.contents(kB)};
  cluster.reboot(kHolder, {.host_id = kGated});
  ASSERT_TRUE(cluster.all_vouch(1min));
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  const Range gate{cluster.layout().gate(cluster.layout().gate_of(kGated))};
  cluster.kill_host(kHolder);
  cluster.wait(kFailover);
  cluster.fail_sectors({kRival, kWitness}, {kA, kB}, gate, 30s);
  for (const DiskNumber disk : {kA, kB}) cluster.forget(disk, old[disk], {gate});
  EXPECT_FALSE(cluster.is_vouched_for_within(kB, 20s));
  for (const DiskNumber disk : {kA, kB}) {
    EXPECT_TRUE(cluster.is_vouched_for_within(disk, 2min));
    EXPECT_EQ(*cluster.contents(disk).read(gate.first, 1),
              *cluster.contents(kC).read(gate.first, 1));
  }
}

TEST(PageAudit, ThatWasBlindCountsOnlyForTheBlind) {
  Audited cluster;
  cluster.kill_disk(kA);
  cluster.blip(cluster.world.all_hosts(), {kB, kC});
  ASSERT_TRUE(cluster.all_vouch(1min, {kB, kC}, Voucher::kBlind));
  // It can be compared, but takes no part in an audit of the pages.
  cluster.cut(cluster.world.all_hosts(), {kA}, Cut::kErrors, kForGood, Traffic::kWrites);
  cluster.start_disk(kA);
  EXPECT_TRUE(cluster.all_vouch(1min, {kB, kC}));
}

// The holder's claim went to A and B. B keeps its record, and loses its page.
struct LostPages : testing::Test {
  LostPages() {
    cluster.wait(12s);
    const Storage old = cluster.contents(kB);
    cluster.cut({kHolder}, {kC}, Cut::kErrors, 20s);
    generation = cluster.acquire(kHolder, lease).generation;
    cluster.wait(2s);
    cluster.hide(kHolder, {kB});
    cluster.hide(kRival, {kA});
    cluster.forget(kB, old, {cluster.layout().pages(), cluster.layout().cells()});
  }

  Audited cluster;
  const std::string lease = image_on(kC);
  Generation generation = 0;
};

TEST_F(LostPages, HideNoHolderFromARival) {
  cluster.kill_host(kHolder);
  cluster.wait(20s);
  EXPECT_THAT(cluster.acquire(kRival, lease), busy());
  EXPECT_GT(cluster.acquire(kRival, lease, 1min).generation, generation);
}

TEST_F(LostPages, ThatAreWrittenElsewhereAreSweptThere) {
  cluster.fail_sectors({kHolder}, {kC}, cluster.layout().cells(), kForGood);
  EXPECT_FALSE(cluster.is_vouched_for_within(kB, 12s));
  EXPECT_TRUE(cluster.is_vouched_for_within(kB, 1min));
  cluster.wait(10s);
  EXPECT_THAT(cluster.acquire(kRival, lease), busy());
}

TEST_F(LostPages, OfADeadHostArePosted) {
  cluster.kill_host(kHolder);
  ASSERT_TRUE(cluster.is_vouched_for_within(kB, kFailover + 5s));
  ASSERT_TRUE(cluster.all_vouch(12s, {kB, kC}));
  EXPECT_GT(cluster.acquire(kRival, lease, 10s).generation, generation);
}

TEST_F(LostPages, MustBeOnTheBoardForAVoucherToCount) {
  const Range notices = notice_pages(cluster);
  const Buffer blank = cluster.contents(kC).read(notices.first, notices.count);
  cluster.kill_host(kHolder);
  ASSERT_TRUE(cluster.is_vouched_for_within(kB, kFailover + 5s));
  cluster.wait(10s);
  cluster.fail_sectors({kRival, kWitness}, {kA, kB, kC}, notices, 30s);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.contents(disk).write(notices.first, *blank);
  cluster.kill_daemon(kRival, 100ms);
  cluster.wait(25s);
  EXPECT_EQ(cluster.word_of(kRival, kB), Voucher::kNone);
  EXPECT_TRUE(cluster.all_vouch(1min, {kB, kC}));
}

}  // namespace
}  // namespace tenure::sim
