// What Recovery demands of handovers.

#include "sim/seed/recovery.h"
#include "sim/world/handover.h"

namespace tenure::sim {

// Ends the pauses. An offer that was taken is left alone: its daemon must close it.
std::string Recovery::open_offer() {
  std::string wrong;
  for (const HostNumber host : world_.hosts_up()) {
    Clients& clients = world_.boot(host)->clients();
    // A guest that waits to make a clean offer has yet to send its receivers their requests.
    for (const auto& [lease, holding] : clients.holdings()) {
      if (holding.on_offer) wrong = fmt::format("host {} has yet to offer {}", host, lease);
    }
    for (const auto& [lease, offer] : std::map(clients.offers())) {
      const Generation generation = offer.ask.presents;
      if (!offer.ask.shared && world_.context().ledger.leases[lease].generation != generation)
        continue;
      wrong = fmt::format("host {} cannot take back {}", host, lease);
      // A take-back may have to wait for a lost disk to drain.
      lost_.any() ? clients.close_offer(lease) : clients.take_back(lease, generation);
    }
  }
  return wrong;
}

// While every other host polls, a lease moves in a few disk delays and without a gap.
void Recovery::hand_a_lease_over() {
  const std::vector<std::string> leases = usable_leases();
  if (leases.empty()) return;
  const std::string lease = random_.pick(leases);
  const Hosts hosts = random_.some(6, plan_.setup.hosts);
  const Ask ask{.lease = lease, .wait = round(), .election = is_election(lease)};

  // With a disk lost, a new connection votes only after a fence time.
  const auto unverified = [&] {
    const std::optional<ClusterStatus> status = story_.status(hosts[1], {lease});
    const bool waits = status && std::ranges::count(status->disks, DiskStatus::State::kUnverified,
                                                    &DiskStatus::state) > 0;
    return waits ? "a disk is still unverified" : "";
  };
  if (lost_.any()) {
    demand(unverified, round(), 1s);
    // A host that trusts its disks blind pays for one drain check, at its first grant.
    if (story_.await(story_.ask(hosts[1], ask)).outcome == AcquireResult::Outcome::kGranted)
      story_.release(hosts[1], lease);
  }
  story_.await(story_.ask(hosts[0], ask));

  const auto arrived = [&] { return world_.boot(hosts[1])->clients().holdings().contains(lease); };
  start_handover(world_, {.from = hosts[0], .to = {hosts[1]}, .lease = lease, .wait = round()});
  for (const HostNumber third : std::span(hosts).subspan(2))
    story_.ask(third, {.lease = lease, .hold = 1ms, .election = ask.election});
  const Speed& speed = plan_.setup.speed;
  const Duration limit = 250ms + 60 * (speed.latency + speed.jitter);
  world_.run_until(arrived, limit, 1ms);
  // Pulses stay rare for a while on disks that were slow, so the claim may also wait for check-ins.
  demand([&] { return arrived() ? "" : "a handover has not finished"; }, 4 * ripening(), 1ms);
  story_.wait(limit);
  world_.boot(hosts[1])->clients().release(lease);
}

std::string Recovery::stuck_entry() {
  for (const HostNumber host : random_.some(5, plan_.setup.hosts)) {
    const std::optional<ClusterStatus> status = story_.status(host, {plan_.leases[0]});
    if (status && status->own_entries == 0) continue;
    return fmt::format("host {} has an entry, though nothing is held or wanted", host);
  }
  return "";
}

}  // namespace tenure::sim
