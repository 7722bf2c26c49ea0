#pragma once

#include "protocol/layout/page.h"
#include "sim/stories/rings.h"

namespace tenure::sim {

// The holder lacks C, so every host has leave to pass over it. A stalls with the holder's write in
// its queue, B goes back a moment, and the holder dies. The rival is left with B and C.
class ErasedUnderLeave : public Stage {
 public:
  explicit ErasedUnderLeave(Grouping grouping, bool is_handed_over = false, DiskNumber image = kA)
      : Stage({.hosts = 2, .hostility = kHostile, .grouping = grouping, .ids = 8}),
        lease(image_on(image)) {
    wait(2min);
    holders_id = *id_of(kHolder);
    if (is_handed_over) {
      offered = acquire(kRival, lease).generation;
      clients(kRival).offer(lease, [](const auto& ask) { EXPECT_TRUE(ask); });
    }
    hide(kHolder, {kC}, 21s);
    wait(20s);
    wait_for_renewal(kRival);
    wait(10ms);
    const Storage old = contents(kB);
    const Instant asked = now();
    EXPECT_THAT(await(ask(kHolder, {.lease = lease, .presents = offered})), granted());
    EXPECT_LT(now() - asked, 50ms);
    stall({kA}, kStall);
    stall_ends = now() + kStall;
    roll_back_unseen(kB, old);
    kill_host(kHolder);
  }

  void expect_a_grant_only_after_the_stall(HostNumber host) {
    const Call& call = ask(host, lease, 2 * kStall);
    ASSERT_THAT(await(call), granted());
    EXPECT_GT(call.returned, stall_ends + kDrain);
  }

  static constexpr Duration kStall = 10min;
  const std::string lease;
  HostId holders_id = 0;
  Generation offered = 0;
  Instant stall_ends;
};

// C dies. The witness dies later, just as the other arrays stall, so no judge is sure of it.
class UnwatchedDeath : public Stage {
 public:
  UnwatchedDeath() : Stage({.ids = 8}) {
    wait(2min);
    id = *id_of(kWitness);
    EXPECT_THAT(acquire(kWitness, image_on(kB)), granted());
    kill_disk(kC);
    wait(20s);
    kill_host(kWitness);
    stall({kA, kB}, 10s);
    wait(5min);
  }

  // As release 0.5.0 would have written them.
  void age_the_dead_hosts_pulses() {
    for (const DiskNumber disk : {kA, kB}) {
      for (size_t slot = 0; slot < 2; ++slot) {
        const SectorNo sector = layout().pulse(id, slot);
        Pulse pulse = pulse_at(*this, disk, sector);
        pulse.boot = 0;
        ExtentBuilder out(cluster_id(*this), sector);
        encode_pulse(pulse, out);
        contents(disk).write(sector, *out.finish().data);
      }
    }
  }
  AcquireResult acquire_unmapped(HostNumber host) {
    return await(ask(host, {.lease = "new", .wait = 20s, .names_disk = false}));
  }

  HostId id = 0;
};

// The holder is granted "vm" under leave, and B goes back a moment. Its next grant covers up the
// loss of its record.
inline void erase_a_page_and_its_flag(Stage& cluster) {
  // Each page has one row of names.
  ASSERT_NE(row_of(LeaseKey::of("vm")), row_of(LeaseKey::of("other")));
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.wait(20s);
  ASSERT_THAT(cluster.acquire(kHolder, "first"), granted());
  cluster.wait(5s);
  const Storage old = cluster.contents(kB);
  const Instant asked = cluster.now();
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5ms);
  ASSERT_LT(cluster.now() - asked, 50ms);
  cluster.roll_back_unseen(kB, old);
  ASSERT_THAT(cluster.acquire(kHolder, "other"), granted());
}

}  // namespace tenure::sim
