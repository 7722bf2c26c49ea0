// A verdict needs a disk on which one slot of the host's ring is bad.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

using testing::Not;

TEST(BadSlots, KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost) {
  Stage cluster({.disks = 5});
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.corrupt(kC, cluster.layout().pulse(id, Layout::kPulseSlots - 1));
  for (const DiskNumber disk : {kA, kB}) cluster.kill_disk(disk);
  cluster.world.start(kHolder, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kHolder));
}

TEST(UnjudgedHosts, KeepNoNewDiskFromVoting) {
  Stage cluster;
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.swap_disk(kA, cluster.world.blank_disk());
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.corrupt(kB, cluster.layout().pulse(id, 0));
  ASSERT_TRUE(cluster.repair(kRival, kA, true));
  cluster.wait(10min);

  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kOk);
}

TEST(BadSlots, DelayAFailoverByAnExpiry) {
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    SCOPED_TRACE(slot);
    Stage cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.wait(1min);
    const SectorNo sector = slot_of(cluster, kHolder, slot);
    cluster.kill_disk(kA);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    cluster.wait(1s);
    cluster.corrupt(kB, sector);

    EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 90s), granted());
  }
}

Bytes flip(Bytes sector) {
  sector[0] ^= 1;
  return sector;
}

// The holder lives, and B is the only disk that it shares with the rival.
class HiddenPulses : public testing::Test {
 protected:
  HiddenPulses() {
    EXPECT_THAT(cluster.acquire(kHolder, lease), granted());
    cluster.wait(2min);
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kA});
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(1s);
  }

  void at_each(HostNumber host, Moment moment, const std::function<void()>& action) {
    cluster.when(host, moment, [=, this](DiskNumber disk) {
      if (disk == kB) action();
      at_each(host, moment, action);
    });
  }

  // The sector reads as `spoilt` makes it, except for the holder's read-backs while it is fooled.
  void spoil(SectorNo sector, const std::function<Bytes(Bytes)>& spoilt) {
    const auto written = std::make_shared<std::pair<Instant, Bytes>>();
    const auto cover = [=, this, id = cluster_id(cluster)] {
      const Bytes bytes = *cluster.contents(kB).read(sector, 1);
      if (!is_intact(sector_at(bytes, 0), id, sector)) return;
      if (bytes != written->second) *written = {cluster.now(), bytes};
      cluster.contents(kB).write(sector, spoilt(bytes));
    };
    cover();
    at_each(kHolder, Moment::kWriteLanded, cover);
    at_each(kRival, Moment::kReadSent, cover);
    at_each(kHolder, Moment::kReadSent, [=, this] {
      if (is_fooled && cluster.now() > written->first + 9900ms)
        cluster.contents(kB).write(sector, written->second);
    });
  }

  // It acknowledges each write, and keeps the same bad bytes.
  void jam(SectorNo sector) {
    spoil(sector,
          [old = *cluster.contents(kB).read(sector, 1)](const Bytes&) { return flip(old); });
  }

  void expect_no_verdict() {
    EXPECT_THAT(cluster.acquire(kRival, lease, 10min), Not(granted()));
    EXPECT_EQ(cluster.resets(), 0);
  }

  Stage cluster{{.hosts = 2, .hostility = kHostile}};
  const std::string lease = image_on(kB);
  const SectorNo slot = slot_of(cluster, kHolder);
  bool is_fooled = false;
};

TEST_F(HiddenPulses, InASlotThatOnlyTheJudgeCannotReadBringNoVerdict) {
  cluster.fail_sectors({kRival}, {kB}, {slot}, kForGood, Traffic::kAll);
  expect_no_verdict();
}

TEST_F(HiddenPulses, ThatAreAllGarbledBringNoVerdict) {
  is_fooled = true;
  spoil(slot, flip);
  expect_no_verdict();
}

TEST_F(HiddenPulses, InTwoSlotsThatDropTheirWritesBringNoVerdict) {
  jam(slot);
  jam(slot_of(cluster, kHolder, 1));
  expect_no_verdict();
}

TEST_F(HiddenPulses, InASlotThatDropsItsWritesBringNoVerdictBeforeTheReset) {
  jam(slot);
  is_fooled = true;
  const Story::Call& call = cluster.ask(kRival, lease, 10min);
  cluster.wait(50s);
  is_fooled = false;
  cluster.wait(3min);
  is_fooled = true;
  cluster.wait(30s);
  cluster.freeze(kHolder, Part::kWholeHost, kForGood);
  ASSERT_THAT(cluster.await(call), granted());
  ASSERT_TRUE(cluster.reset_at(kHolder));
  EXPECT_GT(call.returned, *cluster.reset_at(kHolder) + kDrain);
}

}  // namespace
}  // namespace tenure::sim
