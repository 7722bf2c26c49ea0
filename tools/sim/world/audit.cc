#include "sim/world/audit.h"

#include <algorithm>

#include "judge/checks/checker.h"
#include "sim/world/endurance.h"

namespace tenure::sim {
namespace {

std::vector<Trouble> suffered(const Faults& faults, HostNumber host, Instant from, Instant to) {
  std::vector<Trouble> found;
  for (const Trouble& trouble : faults.troubles()) {
    const bool hit = trouble.hosts.empty() || std::ranges::count(trouble.hosts, host) > 0;
    if (hit && trouble.from <= to && trouble.to >= from) found.push_back(trouble);
  }
  return found;
}

bool on_a_minority_of_disks(const std::vector<Trouble>& troubles, const Setup& setup) {
  DiskSet disks;
  for (const Trouble& trouble : troubles) {
    if (trouble.disks.empty()) return false;
    for (const DiskNumber disk : trouble.disks) disks.set(disk);
  }
  return disks.count() <= setup.minority();
}

bool ridden_out(const Trouble& trouble, const Timers& timers, const DeviceTraits& watchdog) {
  const Duration length = trouble.to - trouble.from;
  switch (trouble.kind) {
    case Trouble::Kind::kStall:
      return length <= stall_ridden_out(timers);
    case Trouble::Kind::kBlip:
    case Trouble::Kind::kRestart:
      return length + kDrain + 1s <= stall_ridden_out(timers);
    case Trouble::Kind::kHang:
      return !watchdog.fixed && length <= hang_ridden_out(timers);
    default:
      return false;
  }
}

// Whether, apart from those of the `spared` disks, they are mild slowdowns and one brief fault.
bool endurable_without(DiskSet spared, const std::vector<Trouble>& troubles, const Setup& setup) {
  using enum Trouble::Kind;
  Instant from = kForever;
  Instant to{};
  for (const Trouble& trouble : troubles) {
    const auto is_spared = [&](DiskNumber disk) { return spared[disk]; };
    if (!trouble.disks.empty() && std::ranges::all_of(trouble.disks, is_spared)) continue;
    if (trouble.kind == kSlowdown) continue;
    if (std::ranges::count(std::array{kErrors, kDiskDown, kRestart, kBlip}, trouble.kind) == 0) {
      return false;
    }
    from = std::min(from, trouble.from);
    to = std::max(to, trouble.to);
  }
  return from == kForever || to - from <= Endurance(setup).fault + kReconnect;
}

bool endurable(const std::vector<Trouble>& troubles, const Setup& setup) {
  for (uint32_t bits = 0; bits < 1U << setup.disks; ++bits) {
    const DiskSet spared(bits);
    if (spared.count() <= setup.minority() && endurable_without(spared, troubles, setup))
      return true;
  }
  return false;
}

// Only the reset ends that write in time: see journal/bugs/H16.md, whose story has no such excuse.
bool was_stuck_in_a_claim(const Setup& setup, Boot& boot) {
  const Layout layout = setup.layout();
  const Range claims = Range::between(layout.nonce(1), layout.doors(layout.host_ids).end());
  return setup.hostility.kernel_patience && !boot.daemon().id() &&
         std::ranges::any_of(boot.stuck_at_reset(),
                             [&](SectorNo at) { return claims.contains(at); });
}

bool reset_called_for(const Setup& setup, const Faults& faults, Boot& boot) {
  if (was_stuck_in_a_claim(setup, boot)) return true;
  const Instant reset = *boot.reset_at();
  const Instant window =
      reset - std::max(setup.timers.fence, setup.longer_fence) - setup.timers.renew - kDrain;
  const bool settled = boot.daemon().id() && boot.daemon().joined_at() <= window;
  const auto troubles = suffered(faults, boot.host(), settled ? window : boot.started(), reset);
  if (on_a_minority_of_disks(troubles, setup)) return false;
  // A host that is joining or leaving does not renew, so it rides out less.
  if (!settled || boot.clients().shutting_down()) return true;
  if (endurable(troubles, setup)) return false;
  return troubles.size() > 1 || !ridden_out(troubles[0], setup.timers, boot.options().watchdog);
}

bool shows(const ClusterStatus& status, const Held& held) {
  const auto lease = std::ranges::find(status.leases, held.lease, &LeaseStatus::lease);
  if (lease == status.leases.end()) return false;
  const auto is_it = [&](const Holder& host) {
    return host.generation == held.generation && host.host_name == held.boot->options().name;
  };
  return (lease->holder && is_it(*lease->holder)) || std::ranges::any_of(lease->readers, is_it) ||
         std::ranges::any_of(lease->claimants, is_it);
}

}  // namespace

Duration stall_ridden_out(const Timers& timers) {
  if (timers.watchdog_least == 1s) return timers.expiry - timers.renew - 3s;
  return timers.fence - timers.renew - 3 * timers.watchdog_least;
}

Duration hang_ridden_out(const Timers& timers) { return timers.watchdog_most - 1s; }

void audit_status(World& world, Instant asked, const ClusterStatus& status) {
  for (const HostStatus& listed : status.hosts) {
    if (listed.state == HostStatus::State::kLive) continue;
    for (const HostNumber host : world.members()) {
      Boot& boot = *world.boot(host);
      // A clone's name may be that of an earlier holder of its ID.
      if (boot.cloned() || boot.options().name != listed.name) continue;
      if (boot.daemon().id() != listed.id || boot.daemon().joined_at() > asked) continue;
      world.context().fail("status says that host {} is gone, but it runs with ID {}", host,
                           listed.id);
    }
  }
}

std::vector<Held> held_now(World& world, const std::vector<std::string>& named) {
  std::vector<Held> held;
  for (const HostNumber host : world.hosts_up()) {
    Boot* boot = world.boot(host);
    for (const auto& [lease, holding] : boot->clients().holdings()) {
      if (named.empty() || std::ranges::count(named, lease) > 0)
        held.push_back({boot, holding.number, lease, holding.generation});
    }
  }
  return held;
}

void audit_holders(World& world, const std::vector<Held>& before, const ClusterStatus& status) {
  if (!status.problem.empty()) return;
  for (const Held& held : held_now(world)) {
    if (std::ranges::count(before, held) == 0 || shows(status, held)) continue;
    world.context().fail("status misses that host {} holds {}, generation {}", held.boot->host(),
                         held.lease, held.generation);
  }
}

std::vector<std::string> audit(World& world, const Faults& faults) {
  std::vector<std::string> failures;
  judge::History& history = world.context().history;
  // The judge counts a majority of the arrays. Some majority of the places always has a kept one.
  for (judge::FaultRecord& fault : history.faults) {
    if (const DiskSet kept = world.setup().kept; kept.any() && fault.outage)
      std::erase_if(fault.outage->disks, [&](DiskNumber disk) { return !kept[disk]; });
  }
  const judge::Verdict verdict = judge::check(history);
  std::optional<judge::Promise> last_broken;
  for (const judge::Breach& breach : verdict.breaches) {
    if (std::exchange(last_broken, breach.promise) == breach.promise) continue;
    failures.push_back(
        fmt::format("promise {}: {}", static_cast<int>(breach.promise), breach.what));
    for (const judge::Record& record : breach.records) {
      world.context().trace("evidence: {}", judge::to_json(record));
    }
  }
  if (verdict.late_writes > 0) failures.emplace_back("an image write landed after a later grant");
  for (const HostNumber host : world.all_hosts()) {
    for (Boot& boot : world.boots(host)) {
      if (!boot.reset_at() || reset_called_for(world.setup(), faults, boot)) continue;
      if (world.context().ordered_to_reset.contains(boot.options().name)) continue;
      failures.push_back(
          fmt::format("at {:.6f} s: host {} was reset by faults that it must ride out",
                      to_seconds(*boot.reset_at()), host));
    }
  }
  const std::vector<std::string>& on_the_way = world.context().failures;
  failures.insert(failures.end(), on_the_way.begin(), on_the_way.end());
  return failures;
}

}  // namespace tenure::sim
