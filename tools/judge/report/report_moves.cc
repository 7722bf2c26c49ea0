// How long leases take to move: after a death, a release or a handover.

#include <algorithm>
#include <map>

#include "judge/report/report_parts.h"

namespace tenure::judge {
namespace {

bool can_reset(const Event& event, HostNumber host) {
  if (event.action == Action::kStall || event.action == Action::kKillDisk) return true;
  const bool aimed = event.action == Action::kCut || event.action == Action::kFreezeHost ||
                     event.action == Action::kKillDaemon;
  return aimed && (event.all_hosts || std::ranges::count(event.hosts, host) > 0);
}

// The last fault that could have led to a reset. Null for a host that was killed or stopped.
const FaultRecord* cause_of(const DownRecord& down, const Workload& workload,
                            const History& history) {
  if (down.why != Why::kReset) return nullptr;
  const Duration earliest = down.t - workload.cluster.timers.fence - 1s;
  const FaultRecord* cause = nullptr;
  for (const FaultRecord& fault : history.faults) {
    if (!fault.on || fault.t > down.t || fault.t < (cause ? cause->t : earliest)) continue;
    const Event* event = workload.event_at(fault.line);
    if (event && can_reset(*event, down.host)) cause = &fault;
  }
  return cause;
}

struct Failover {
  const DownRecord* down = nullptr;
  size_t leases = 0;
  size_t held_again = 0;
  Duration last_grant = Duration::min();
};

std::vector<Failover> find_failovers(const std::vector<LeaseLog>& logs) {
  std::map<std::tuple<Duration, HostNumber, Boot>, Failover> by_time;
  for (const LeaseLog& log : logs) {
    for (size_t i = 0; i < log.holdings.size(); ++i) {
      const DownRecord* down = log.holdings[i].down;
      if (!down) continue;
      // A reader's death holds up only the next writer.
      const bool shared = log.holdings[i].grant->shared;
      const auto next = std::find_if(log.holdings.begin() + i + 1, log.holdings.end(),
                                     [&](const Holding& h) { return !shared || !h.grant->shared; });
      if (shared && next == log.holdings.end()) continue;
      Failover& failover = by_time[{down->t, down->host, down->boot}];
      failover.down = down;
      ++failover.leases;
      if (next == log.holdings.end()) continue;
      ++failover.held_again;
      failover.last_grant = std::max(failover.last_grant, next->grant->t);
    }
  }
  std::vector<Failover> failovers;
  failovers.reserve(by_time.size());
  for (const auto& [key, failover] : by_time) failovers.push_back(failover);
  return failovers;
}

bool by_handover(const ResultRecord& grant, const Workload& workload) {
  const Event* event = workload.event_at(grant.line);
  return event && event->action == Action::kHandover;
}

// A handover that is refused although its giver, still up, had stopped writing for it, because a
// host that it did not name was granted the lease next.
bool was_cut_in_on(const ResultRecord& refusal, const LeaseLog& log, const Workload& workload,
                   const History& history) {
  const Event& event = *workload.event_at(refusal.line);
  const auto next = std::ranges::upper_bound(log.holdings, event.at, {},
                                             [](const Holding& h) { return h.grant->t; });
  if (next == log.holdings.begin() || next == log.holdings.end()) return false;
  const Holding& given = *std::prev(next);
  const ResultRecord& grant = *next->grant;
  if (given.grant->host != event.from || !given.ended || given.ended->t < event.at) return false;
  if (grant.shared && given.grant->shared) return false;
  if (grant.line == 0 || by_handover(grant, workload) || grant.t > event.at + event.wait)
    return false;
  // An offer ends with its giver, a release or a shutdown, and may be used up by a receiver that
  // dies.
  const auto ends_offer = [&](const DownRecord& down) {
    return (down.host == event.from || down.host == event.to) && down.t > event.at &&
           down.t < grant.t;
  };
  const auto releases = [&](const Event& other) {
    const bool covers =
        other.action == Action::kStopHost ||
        (other.action == Action::kRelease && std::ranges::count(other.leases, log.name) > 0);
    return covers && other.at <= grant.t &&
           (other.all_hosts || std::ranges::count(other.hosts, event.from) > 0);
  };
  return std::ranges::none_of(history.downs, ends_offer) &&
         std::none_of(&event, workload.events.data() + workload.events.size(), releases);
}

// Every answered call on the lease, by when it was asked.
std::vector<const ResultRecord*> calls_of(const LeaseLog& log) {
  std::vector<const ResultRecord*> calls = log.refusals;
  for (const Holding& holding : log.holdings) calls.push_back(holding.grant);
  std::ranges::sort(calls, {}, &ResultRecord::asked);
  return calls;
}

}  // namespace

Json report_failovers(const Workload& workload, const History& history,
                      const std::vector<LeaseLog>& logs) {
  Json each = Json::array();
  std::vector<Duration> times;
  size_t not_held_again = 0;
  for (const Failover& failover : find_failovers(logs)) {
    const DownRecord& down = *failover.down;
    const FaultRecord* cause = cause_of(down, workload, history);
    const Duration began = cause ? cause->t : down.t;
    const bool moved = failover.held_again > 0;
    if (moved) times.push_back(failover.last_grant - began);
    not_held_again += failover.leases - failover.held_again;
    each.push_back({{"host", down.host},
                    {"boot", down.boot},
                    {"why", name_of(down.why)},
                    {"cause_line", cause ? Json(cause->line) : Json()},
                    {"began", to_seconds(began)},
                    {"down", to_seconds(down.t)},
                    {"leases", failover.leases},
                    {"held_again", failover.held_again},
                    {"seconds", moved ? Json(to_seconds(times.back())) : Json()}});
  }
  Json json = spread(std::move(times));
  json["leases_not_held_again"] = not_held_again;
  json["each"] = std::move(each);
  return json;
}

Json report_release_gaps(const Workload& workload, const std::vector<LeaseLog>& logs) {
  std::vector<Duration> gaps;
  for (const LeaseLog& log : logs) {
    if (log.holdings.size() < 2) continue;
    const std::vector<const ResultRecord*> calls = calls_of(log);
    auto call = calls.begin();
    Duration waited_until = Duration::min();
    const Holding* last = nullptr;  // Of several readers, the last to go.
    for (size_t i = 0; i + 1 < log.holdings.size(); ++i) {
      const Holding& holding = log.holdings[i];
      if (!last || !holding.grant->shared || holding.end() > last->end()) last = &holding;
      const EndedRecord* ended = last->ended;
      const ResultRecord& next = *log.holdings[i + 1].grant;
      if (next.shared && holding.grant->shared) continue;
      if (!ended || next.line == 0 || by_handover(next, workload)) continue;
      for (; call != calls.end() && (*call)->asked <= ended->t; ++call) {
        waited_until = std::max(waited_until, (*call)->t);
      }
      // Some call stood open from the release to the next grant.
      if (waited_until >= next.t) gaps.push_back(next.t - ended->t);
    }
  }
  return spread(std::move(gaps));
}

Json report_handovers(const Workload& workload, const History& history,
                      const std::vector<LeaseLog>& logs) {
  std::vector<Duration> waits;
  std::vector<Duration> pauses;
  size_t failed = 0;
  size_t taken_back = 0;
  size_t cut_in = 0;
  for (const LeaseLog& log : logs) {
    for (const ResultRecord* refusal : log.refusals) {
      if (!by_handover(*refusal, workload)) continue;
      ++failed;
      cut_in += was_cut_in_on(*refusal, log, workload, history);
    }
    const EndedRecord* previous = nullptr;
    for (const Holding& holding : log.holdings) {
      const ResultRecord& grant = *holding.grant;
      taken_back += grant.line == 0;
      if (by_handover(grant, workload)) {
        waits.push_back(grant.t - workload.event_at(grant.line)->at);
        if (previous && !grant.shared) pauses.push_back(grant.t - previous->t);
      }
      previous = holding.ended;
    }
  }
  return {{"wait", spread(std::move(waits))},
          {"pause", spread(std::move(pauses))},
          {"failed", failed},
          {"cut_in", cut_in},
          {"taken_back", taken_back}};
}

}  // namespace tenure::judge
