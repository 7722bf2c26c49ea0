// What became of the daemons that were killed and started again, and of their leases.

#include <algorithm>
#include <map>

#include "judge/report/report_parts.h"

namespace tenure::judge {
namespace {

// When each host's daemon was killed to be restarted, in order.
using Kills = std::map<HostNumber, std::vector<Duration>>;

Kills find_kills(const Workload& workload, const History& history) {
  Kills kills;
  for (const FaultRecord& fault : history.faults) {
    const Event* event = workload.event_at(fault.line);
    if (!fault.on || !event || event->action != Action::kKillDaemon || !event->length) continue;
    for (const HostNumber host : event->hosts) kills[host].push_back(fault.t);
    for (HostNumber host = 0; event->all_hosts && host < workload.cluster.hosts; ++host)
      kills[host].push_back(fault.t);
  }
  for (auto& [host, times] : kills) std::ranges::sort(times);
  return kills;
}

std::optional<Duration> last_kill_before(const Kills& kills, HostNumber host, Duration t) {
  const auto found = kills.find(host);
  if (found == kills.end()) return std::nullopt;
  const auto next = std::ranges::lower_bound(found->second, t);
  return next != found->second.begin() ? std::optional(*std::prev(next)) : std::nullopt;
}

bool was_taken(const LeaseLog& log, size_t index) {
  const Holding& holding = log.holdings[index];
  while (++index < log.holdings.size() && log.holdings[index].grant->t < holding.end()) {
    if (!holding.grant->shared || !log.holdings[index].grant->shared) return true;
  }
  return false;
}

// A client cannot tell that its daemon has forgotten a lease. Only another host's answer shows it.
bool was_confirmed(const LeaseLog& log, const Holding& holding, Duration kill) {
  return std::ranges::any_of(log.refusals, [&](const ResultRecord* refusal) {
    return refusal->outcome == Outcome::kBusy && refusal->host != holding.grant->host &&
           refusal->asked > kill && refusal->t < holding.end();
  });
}

}  // namespace

Json report_restarts(const Workload& workload, const History& history,
                     const std::vector<LeaseLog>& logs) {
  const Kills kills = find_kills(workload, history);
  std::vector<Duration> gaps;
  for (const ResumedRecord& resumed : history.resumptions) {
    if (const auto kill = last_kill_before(kills, resumed.host, resumed.t))
      gaps.push_back(resumed.t - *kill);
  }
  size_t held = 0;
  size_t lost = 0;
  size_t in_resets = 0;
  size_t confirmed = 0;
  for (const LeaseLog& log : logs) {
    for (size_t i = 0; i < log.holdings.size(); ++i) {
      const Holding& holding = log.holdings[i];
      const auto kill = last_kill_before(kills, holding.grant->host, holding.end());
      if (!kill || *kill < holding.grant->t) continue;
      const bool reset = holding.down && holding.down->why == Why::kReset &&
                         holding.down->t - *kill <= workload.cluster.timers.fence;
      const bool taken = was_taken(log, i);
      ++held;
      lost += reset || taken ? 1 : 0;
      in_resets += reset && !taken ? 1 : 0;
      confirmed += !reset && !taken && was_confirmed(log, holding, *kill) ? 1 : 0;
    }
  }
  Json json = spread(std::move(gaps));
  json["leases_held"] = held;
  json["leases_lost"] = lost;
  json["leases_lost_in_resets"] = in_resets;
  json["leases_confirmed"] = confirmed;
  return json;
}

}  // namespace tenure::judge
