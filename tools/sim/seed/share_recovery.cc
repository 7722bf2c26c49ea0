// What Recovery demands of shared leases.

#include "sim/seed/recovery.h"

namespace tenure::sim {

std::string Recovery::false_reader(const std::string& lease, const Holder& named) {
  for (const HostNumber host : world_.members()) {
    const auto& holdings = world_.boot(host)->clients().holdings();
    const auto found = holdings.find(lease);
    if (story_.id_of(host) == named.id && found != holdings.end() && found->second.ask.shared &&
        found->second.generation == named.generation)
      return "";
  }
  return fmt::format("says that ID {} shares {}, but it does not", named.id, lease);
}

std::string Recovery::false_readers(const LeaseStatus& lease) {
  for (const Holder& named : lease.readers) {
    if (std::string wrong = false_reader(lease.lease, named); !wrong.empty()) return wrong;
  }
  for (const HostNumber host : world_.members()) {
    Boot* boot = world_.boot(host);
    if (!boot->clients().holdings().contains(lease.lease) || boot == holder_of(lease.lease))
      continue;
    if (std::ranges::count(lease.readers, *story_.id_of(host), &Holder::id) != 1)
      return fmt::format("does not say that host {} shares {}", host, lease.lease);
  }
  return "";
}

void Recovery::starve_nobody() {
  const std::vector<std::string> leases = usable_leases();
  if (leases.empty() || is_election(leases[0])) return;
  // This waits for whatever drain is still due.
  story_.await(story_.ask(0, {.lease = leases[0], .wait = round(), .hold = 1ms}));
  outlast_a_stream(leases[0], true);
  if (!world_.halted()) outlast_a_stream(leases[0], false);
}

// The lease is never free, as each new request comes before the last holding ends. One request of
// the other kind must get in after a few holdings all the same.
void Recovery::outlast_a_stream(const std::string& lease, bool of_readers) {
  const Speed& speed = plan_.setup.speed;
  const Duration hold = 200ms + 20 * (speed.latency + speed.jitter);
  const Hosts hosts = random_.some(4, plan_.setup.hosts);
  const bool stream_waits = !of_readers || random_.chance(0.5);
  std::vector<const Story::Call*> open(hosts.size());
  const auto flow = [&] {
    const size_t i = random_.below(hosts.size());
    if (open[i] != nullptr && !open[i]->result) return;
    open[i] = &story_.ask(
        hosts[i],
        {.lease = lease, .wait = stream_waits ? round() : 0s, .hold = hold, .shared = of_readers});
  };
  world_.run_until([&] { return flow(), false; }, hold, hold / 8);
  const Story::Call& call =
      story_.ask(random_.below(plan_.setup.hosts),
                 {.lease = lease, .wait = 3 * round(), .hold = 1ms, .shared = !of_readers});
  const auto starved = [&] {
    flow();
    return call.granted() ? "" : of_readers ? "a writer is starved" : "a reader is starved";
  };
  // S262: a host that has just joined without a disk may hold a claim until its peers have renewed.
  Duration newness = 0s;
  for (const HostNumber host : world_.members()) {
    const Instant settles = world_.boot(host)->daemon().joined_at() + 2 * plan_.setup.timers.renew;
    newness = std::max<Duration>(newness, settles - world_.now());
  }
  demand(starved, 3s + 4 * std::ssize(hosts) * (hold + ripening()) + newness, hold / 8);
  for (const HostNumber host : hosts) world_.boot(host)->clients().cancel_all();
  story_.wait(2 * hold);
}

}  // namespace tenure::sim
