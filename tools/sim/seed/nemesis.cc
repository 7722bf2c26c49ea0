#include "sim/seed/nemesis.h"

#include <fmt/ranges.h>

namespace tenure::sim {

Nemesis::Nemesis(World& world, Strikes& strikes, const Plan& plan)
    : world_(world),
      random_(world.context().random),
      strikes_(strikes),
      pace_(random_.any_scale(world.setup().timers.fence / 15, world.setup().timers.fence)),
      hitting_claims_(random_.pick({0.0, 0.0, 0.3, 0.8})) {
  const std::vector<Strikes::Kind> all = Strikes::kinds(plan.forgetting);
  for (const uint32_t index : random_.some(random_.between(1, 7), all.size())) {
    kinds_.push_back(all[index]);
  }
  const size_t ordinary = Strikes::kinds(false).size();
  if (plan.forgetting) kinds_.push_back(all[random_.between(ordinary, all.size() - 1)]);
  if (plan.rare) {
    for (const Strikes::Kind& kind : Strikes::rare_kinds(plan.forgetting)) {
      if (random_.chance(0.6)) kinds_.push_back(kind);
    }
  }
  for (const Strikes::Kind& kind : Strikes::cache_kinds()) {
    if (plan.has_cache() && random_.chance(0.5)) kinds_.push_back(kind);
  }

  std::vector<std::string_view> names(kinds_.size());
  std::ranges::transform(kinds_, names.begin(), &Strikes::Kind::name);
  world_.context().trace("faults of this seed: {}", fmt::join(names, ", "));
  plot_later();
}

void Nemesis::stop() {
  stopped_ = true;
  strikes_.stop();
  world_.context().traps.clear();
}

void Nemesis::host_is_starting(HostNumber host) {
  if (!stopped_ && random_.chance(hitting_claims_)) aim_after(host, Moment::kArm);
}

void Nemesis::plot_later() {
  world_.context().timeline.after(random_.up_to(2 * pace_), [this] {
    if (stopped_) return;
    const HostNumber host = pick_victim();
    if (random_.chance(0.25)) {
      strike({host, random_.below(world_.setup().disks)});
    } else if (random_.chance(0.15)) {
      aim_at_io(host, 4);
    } else {
      aim_after(host, random_.pick({Moment::kAcquire, Moment::kAcquire, Moment::kAcquire,
                                    Moment::kGrant, Moment::kRelease, Moment::kExtend,
                                    Moment::kJoin, Moment::kArm, Moment::kDisarm}));
    }
    plot_later();
  });
}

// Most restarts come amid a request, and far enough apart for most hosts to go on renewing.
void Nemesis::keep_restarting() {
  const Duration pace = 2 * kDrain / world_.setup().hosts + world_.setup().timers.renew / 2;
  world_.context().timeline.after(random_.up_to(2 * pace), [this] {
    if (stopped_) return;
    const HostNumber host = pick_victim();
    const auto restart = [=, this](DiskNumber disk) {
      if (world_.boot(host) != nullptr && world_.boot(host)->member())
        strikes_.restart({host, disk});
    };
    const Moment anchor = random_.pick({Moment::kAcquire, Moment::kGrant, Moment::kRelease});
    if (random_.chance(0.3)) {
      restart(0);
    } else {
      world_.context().traps.set(host, anchor, 1, [=, this](DiskNumber) {
        const Moment moment =
            random_.pick({Moment::kWriteSent, Moment::kWriteLanded, Moment::kClockRead});
        world_.context().traps.set(host, moment, random_.between(1, 2 * world_.setup().disks),
                                   restart);
      });
    }
    keep_restarting();
  });
}

// Holders have the most to lose.
HostNumber Nemesis::pick_victim() {
  Hosts holders = world_.hosts_up();
  std::erase_if(holders,
                [&](HostNumber host) { return world_.boot(host)->clients().holdings().empty(); });
  if (!holders.empty() && random_.chance(0.4)) return random_.pick(holders);
  return random_.below(world_.setup().hosts);
}

void Nemesis::aim_after(HostNumber host, Moment anchor) {
  world_.context().traps.set(host, anchor, 1, [=, this](DiskNumber) {
    world_.context().trace("a trap is laid after host {}'s {}", host, name_of(anchor));
    if (random_.chance(0.15)) return strike({host, random_.below(world_.setup().disks)});
    aim_at_io(host, anchor == Moment::kArm || anchor == Moment::kAcquire ? 3 : 1);
  });
}

// Strikes within the host's next few rounds of requests.
void Nemesis::aim_at_io(HostNumber host, uint32_t most_rounds) {
  const Moment moment = random_.pick({Moment::kWriteSent, Moment::kWriteSent, Moment::kWriteLanded,
                                      Moment::kWriteLanded, Moment::kReadSent, Moment::kReadServed,
                                      Moment::kClockRead, Moment::kFeederStep});
  const uint32_t per_round = world_.setup().disks * (moment == Moment::kClockRead ? 10 : 1);
  const uint32_t nth = random_.between(1, most_rounds * per_round);
  world_.context().traps.set(host, moment, nth, [=, this](DiskNumber disk) {
    world_.context().trace("a trap springs at host {}'s {}", host, name_of(moment));
    const bool has_disk = moment != Moment::kClockRead && moment != Moment::kFeederStep;
    strike({host, has_disk ? disk : random_.below(world_.setup().disks)});
  });
}

// Strikes anyone, near the time when this host expires or is declared dead.
void Nemesis::aim_at_deadline(HostNumber host) {
  const Instant deadline = world_.boots(host).back().fence().deadline();
  if (deadline == kForever) return;
  const Timers& timers = world_.setup().timers;
  const Duration offset = random_.chance(0.3) ? timers.expiry - timers.fence - random_.up_to(500ms)
                                              : random_.up_to(kDrain + 1500ms) - 500ms;
  world_.context().timeline.at(deadline + offset, [this] {
    if (!stopped_) aim_at_io(random_.below(world_.setup().hosts), 2);
  });
}

void Nemesis::strike(Target target) {
  if (stopped_) return;
  if (world_.boot(target.host) != nullptr && random_.chance(0.25)) aim_at_deadline(target.host);
  do {
    (strikes_.*random_.pick(kinds_).strike)(target);
  } while (random_.chance(0.2));
}

}  // namespace tenure::sim
