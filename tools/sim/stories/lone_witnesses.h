#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

class HiddenRenewals : public testing::TestWithParam<uint64_t> {
 protected:
  explicit HiddenRenewals(HostNumber hosts, Timers timers = kDefaultTimers)
      : cluster({.seed = GetParam(), .hosts = hosts, .timers = timers}) {}

  const Story::Call& show_a_snapshot(Duration wait = 5min) {
    cluster.begin_doubt(kA);
    cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
    return cluster.ask(kRival, image_on(kA), wait);
  }
  bool is_safe(const Story::Call& call) {
    cluster.await(call);
    return !call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned;
  }

  Stage cluster;
};

// H21's story, with one more fault.
class TroubledWitness : public HiddenRenewals {
 protected:
  TroubledWitness() : HiddenRenewals(3) {
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  }
};

// Each host watches a part of so large a fleet.
class LoneWitnessesOfAFleet : public HiddenRenewals {
 protected:
  static constexpr HostNumber kHosts = 140;

  LoneWitnessesOfAFleet()
      : HiddenRenewals(kHosts, GetParam() == 1 ? kDefaultTimers : kRareRenewals) {}

  // A judge that shares one disk with the holder waits as if it had renewed until its expiry.
  Duration unseen() { return cluster.world.setup().timers.expiry; }
  // The claim then ripens.
  Duration failover() {
    const Timers& timers = cluster.world.setup().timers;
    return unseen() + timers.fence + time_to_ripen(timers) + 3s;
  }

  // Lookouts watch the quarter of the IDs that their own ID, modulo 4, picks.
  bool watches(HostNumber host, HostNumber other) {
    const auto start = [&](HostId quarter) { return 1 + quarter * cluster.layout().host_ids / 4; };
    const HostId quarter = *cluster.id_of(host) % 4;
    return cluster.id_of(other) >= start(quarter) && cluster.id_of(other) < start(quarter + 1);
  }

  void cut_paths(const std::function<bool(HostNumber)>& lacks_b) {
    cluster.hide(kHolder, {kC});
    for (HostNumber host = kRival; host < kHosts; ++host) {
      if (host == kRival || lacks_b(host)) cluster.hide(host, {kB});
    }
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  }

  // Only this host reaches both of the holder's disks, and nobody who watches the holder samples
  // it.
  HostNumber leave_one_witness() {
    HostNumber only = kWitness;
    while (!watches(only, kHolder) || watches(only, only) || watches(kRival, only)) ++only;
    cut_paths([&](HostNumber host) { return host != only; });
    return only;
  }

  // The only host that still has B does not watch the holder.
  HostNumber cut_all_the_watchers() {
    HostNumber witness = kWitness;
    while (watches(witness, kHolder)) ++witness;
    for (HostNumber host = kRival; host < kHosts; ++host) {
      if (host != witness) cluster.hide(host, {kB});
    }
    return witness;
  }
};

}  // namespace tenure::sim
