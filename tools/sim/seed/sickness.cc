#include "sim/seed/sickness.h"

namespace tenure::sim {

void Sickness::run() {
  const Setup& setup = world_.setup();
  const uint32_t faults = random_.between(1, 3);
  const Duration lead = random_.up_to(limit_.between_faults);
  const Duration length = lead + faults * limit_.between_faults;
  Disks majority = random_.some(setup.disks, setup.disks);
  const Disks rest(majority.end() - setup.minority(), majority.end());
  majority.resize(setup.disks - setup.minority());

  for (const DiskNumber disk : majority) story_.slow({disk}, sick_speed(), length);
  if (!rest.empty() && random_.chance(0.5)) story_.stall(rest, length);
  if (!rest.empty()) story_.slow(rest, sick_speed(), length);
  if (random_.chance(0.7)) flood(length);

  const size_t resets = story_.resets();
  story_.wait(lead);
  for (uint32_t left = faults; left > 0 && !world_.halted(); --left) {
    brief_fault(majority);
    story_.wait(limit_.between_faults);
    if (story_.resets() > resets) world_.context().fail("a host was reset by sickly arrays");
  }
}

// Each figure is often at its limit.
Speed Sickness::sick_speed() {
  const Duration most =
      random_.chance(0.5) ? limit_.latency : random_.any_scale(1ms, limit_.latency);
  const Duration latency = random_.chance(0.5) ? most : random_.up_to(most);
  // Wider sectors get as many each second: see journal/bugs/R362.md.
  const size_t width = world_.setup().hostility.slot_bytes / kSectorBytes;
  return {.latency = latency,
          .jitter = most - latency,
          .iops = limit_.iops * random_.pick({1, 1, 2, 10}),
          .mib_s = limit_.mib_s * static_cast<double>(width) * random_.pick({1, 1, 4, 100})};
}

// In bursts, in which some hosts each ask for a few new names, one soon after another.
void Sickness::flood(Duration length) {
  const Duration fence = world_.setup().timers.fence;
  for (uint32_t bursts = random_.between(2, 8); bursts > 0; --bursts) {
    const Instant start = world_.now() + random_.up_to(length - fence / 4);
    const Duration spread = random_.any_scale(1ms, fence / 4);
    for (uint32_t left = random_.between(5, 40); left > 0; --left) {
      const HostNumber host = random_.below(world_.setup().hosts);
      const Ask ask{.lease = fmt::format("flood-{}", ++names_), .wait = fence, .hold = 10ms};
      world_.context().timeline.at(start + random_.up_to(spread), [&world = world_, host, ask] {
        if (Boot* boot = world.boot(host)) boot->clients().acquire(ask);
      });
    }
  }
}

void Sickness::brief_fault(const Disks& majority) {
  const Duration length = random_.chance(0.5) ? limit_.fault : random_.up_to(limit_.fault);
  const Disks disks = random_.chance(0.5) ? majority : Disks{random_.pick(majority)};
  const Hosts hosts = world_.all_hosts();
  switch (random_.below(3)) {
    case 0:
      return story_.cut(hosts, disks, random_.pick({Cut::kErrors, Cut::kErrorsThatLand}), length,
                        random_.pick({Traffic::kAll, Traffic::kWrites}));
    case 1:
      for (const HostNumber host : hosts) story_.kill_daemon(host, length);
      return;
    default:
      for (const DiskNumber disk : disks) story_.crash_disk(disk, 1ms, length);
  }
}

}  // namespace tenure::sim
