// S540. In a large fleet, one host takes the check-ins for all that have had a gap in their pulses.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// With such small groups, that is a large fleet.
constexpr HostNumber kHosts = 12;

class Fleet : public Stage {
 public:
  explicit Fleet(uint64_t seed)
      : Stage({.seed = seed, .hosts = kHosts, .hostility = kHostile, .grouping = kTinyGroups}) {
    wait(2min);
  }

  bool has_reached(std::string_view branch) { return world.context().reached.contains(branch); }
};

// The holder reaches A and B, and all others A and C. They are frozen while A loses a grant, so
// none can catch that.
class FleetApart : public Fleet {
 public:
  explicit FleetApart(uint64_t seed) : Fleet(seed) {
    for (HostNumber host = 0; host < kHosts; ++host) hide(host, {host == kHolder ? kC : kB});
    wait(2min);
    for (HostNumber host = 0; host < kHosts; ++host) {
      if (host != kHolder) freeze(host, Part::kDaemon, 6s);
    }
    wait(100ms);
    old = contents(kA);
    EXPECT_THAT(acquire(kHolder, "vm", 5s), granted());
    wait(1s);
  }

  std::optional<Storage> old;
};

TEST(Census, AwaitsAHolderThatFellSilent) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    FleetApart cluster(seed);
    cluster.hide(kHolder, {kA});
    cluster.roll_back_unseen(kA, *cluster.old);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 25s), Not(granted())) << seed;
    EXPECT_TRUE(cluster.has_reached("census: read every host"));
  }
}

TEST(Census, AwaitsTheRecordOfAHolderThatCanOnlyRenew) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    FleetApart cluster(seed);
    cluster.hold_up(kHolder, cluster.layout().table());
    cluster.roll_back_unseen(kA, *cluster.old);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 25s), Not(granted())) << seed;
    EXPECT_TRUE(cluster.has_reached("census: read every host"));
  }
}

// A stall gives every host a gap. It needs no check until an array goes, however much later.
TEST(Census, ServesEveryHostWhileLeaveRipens) {
  Fleet cluster(1);
  cluster.stall({kA, kB, kC}, 5s);
  cluster.wait(2min);
  cluster.kill_disk(kC);
  cluster.wait(8s);
  for (HostNumber host = 0; host < kHosts; ++host)
    EXPECT_THAT(cluster.acquire(host, fmt::format("vm-{}", host)), granted());
  EXPECT_TRUE(cluster.has_reached("census: read every host"));
  EXPECT_FALSE(cluster.has_reached("ripening: waited for check-ins"));
  EXPECT_FALSE(cluster.has_reached("ripening: a claim waited"));
}

}  // namespace
}  // namespace tenure::sim
