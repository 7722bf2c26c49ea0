#pragma once

#include "sim/stories/stage.h"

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

}  // namespace tenure::sim
