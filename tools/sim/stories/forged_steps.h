#pragma once

// The story takes the leader's place, so that it can post steps which no sound leader would.

#include "protocol/layout/notices.h"
#include "sim/stories/rings.h"

namespace tenure::sim {

inline constexpr DiskSet kOnlyA = 1 << kA;
inline constexpr tenure::Step kAOnStandby{.term = 1, .count = 1, .standby = kOnlyA};
inline constexpr tenure::Step kAOut{.term = 1, .count = 2, .out = kOnlyA};

class ForgedSteps : public Stage {
 public:
  explicit ForgedSteps(sim::Setup setup = {}) : Stage(setup) {
    world.context().defences_off.insert("hosts-finish-a-vote");
  }

  void post(const tenure::Step& step, const Disks& disks = {kB, kC}) {
    const SectorNo sector = layout().marks();
    for (const DiskNumber disk : disks) {
      Marks marks = decode_marks(sector_at(*contents(disk).read(sector, 1), 0));
      marks.step = step;
      ExtentBuilder out(cluster_id(*this), sector);
      encode_marks(marks, out);
      contents(disk).write(sector, *out.finish().data);
    }
  }

  bool acknowledges(HostNumber host, const tenure::Step& step) {
    for (size_t slot = 0; id_of(host) && slot < Layout::kPulseSlots; ++slot) {
      const Pulse pulse = pulse_at(*this, kB, slot_of(*this, host, slot));
      if (pulse.step == step && pulse.acknowledges) return true;
    }
    return false;
  }

  // Returns once each host that has an ID has acknowledged it.
  void take(const tenure::Step& step) {
    post(step);
    for (const HostNumber host : world.all_hosts()) {
      EXPECT_TRUE(world.run_until([&] { return !id_of(host) || acknowledges(host, step); }, 20s))
          << "host " << host;
    }
  }

  void vote_a_out(bool blind = false) {
    take(kAOnStandby);
    tenure::Step out = kAOut;
    out.blind = blind;
    take(out);
  }

  Vote vote_of(DiskNumber disk, HostNumber host) { return view(host).disks.at(disk).vote; }

  // How long the host takes to be granted that lease, from when B answers after a restart.
  Duration wait_after_b_restarts(HostNumber host, const std::string& lease) {
    crash_disk(kB, 1ms, 1s);
    wait(1s + kReconnect);
    const Instant asked = now();
    return acquire(host, lease, 2min).outcome == Outcome::kGranted ? now() - asked : kForGood;
  }
};

}  // namespace tenure::sim
