// What Recovery demands of watches.

#include "sim/seed/recovery.h"

namespace tenure::sim {

std::string Recovery::false_watch() {
  for (const HostNumber host : world_.hosts_up()) {
    const auto& watches = world_.boot(host)->clients().watches();
    for (const std::string& lease : usable_leases()) {
      if (!watches.contains(lease)) continue;
      const std::optional<LeaseStatus>& told = watches.at(lease).log.last();
      std::string wrong = told ? false_lease(*told) : "is silent about " + lease;
      if (Boot* holder = holder_of(lease);
          wrong.empty() && holder != nullptr &&
          holder->clients().holdings().find(lease)->second.ask.value != told->value)
        wrong = "has an old value of " + lease;
      if (!wrong.empty()) return fmt::format("a watch on host {} {}", host, wrong);
    }
  }
  return "";
}

// Each change reaches every watcher within a few polls.
void Recovery::watch_a_leader_come_and_go() {
  const std::vector<std::string> leases = usable_leases();
  if (leases.empty()) return;
  const std::string lease = random_.pick(leases);
  for (const HostNumber host : random_.some(4, plan_.setup.hosts))
    world_.boot(host)->clients().watch(lease);
  // Until the watches have begun, the next demand would have nothing to check.
  story_.wait(1ms);
  if (!demand([&] { return false_watch(); }, round())) return;

  const HostNumber leader = random_.below(plan_.setup.hosts);
  const Speed& speed = plan_.setup.speed;
  const auto all_told = [&] {
    return demand([&] { return false_watch(); }, 3s + 100 * (speed.latency + speed.jitter));
  };
  story_.await(story_.ask(leader, {.lease = lease,
                                   .wait = round(),
                                   .election = is_election(lease),
                                   .value = fresh_value(random_)}));
  if (!all_told()) return;
  world_.boot(leader)->clients().publish(lease);
  if (!all_told()) return;
  story_.release(leader, lease);
  all_told();
}

}  // namespace tenure::sim
