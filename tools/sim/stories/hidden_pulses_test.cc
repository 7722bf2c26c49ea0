// A bad slot of a running host's ring may hide its pulses, and must bring it no verdict.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

using testing::Not;

Bytes flip(Bytes sector) {
  sector[0] ^= 1;
  return sector;
}

// The holder lives, and B is the only disk that it shares with the rival.
class HiddenPulses : public testing::TestWithParam<Timers> {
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
      if (is_fooled && cluster.now() > written->first + turn - 100ms)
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

  Stage cluster{{.hosts = 2, .timers = GetParam(), .hostility = kHostile}};
  const std::string lease = image_on(kB);
  const SectorNo slot = slot_of(cluster, kHolder);
  const Duration turn = GetParam().renew * (GetParam().alternates() ? 2 : 1);
  bool is_fooled = false;
};

TEST_P(HiddenPulses, InASlotThatOnlyTheJudgeCannotReadBringNoVerdict) {
  cluster.fail_sectors({kRival}, {kB}, {slot}, kForGood, Traffic::kAll);
  expect_no_verdict();
}

TEST_P(HiddenPulses, ThatAreAllGarbledBringNoVerdict) {
  is_fooled = true;
  spoil(slot, flip);
  expect_no_verdict();
}

TEST_P(HiddenPulses, InTwoSlotsThatDropTheirWritesBringNoVerdict) {
  jam(slot);
  jam(slot_of(cluster, kHolder, 1));
  expect_no_verdict();
}

// To the judge, that is how a slot looks that only its own path garbles.
TEST_P(HiddenPulses, InASlotThatKeepsTheSameBadBytesBringNoVerdict) {
  is_fooled = true;
  jam(slot);
  expect_no_verdict();
}

INSTANTIATE_TEST_SUITE_P(Timers, HiddenPulses, testing::Values(kDefaultTimers, kRareRenewals));

}  // namespace
}  // namespace tenure::sim
