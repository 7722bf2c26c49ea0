#include "monitor/metrics.h"

#include <algorithm>

#include "inspect/parts.h"
#include "monitor/exposition.h"
#include "platform/clock.h"
#include "wire/translate.h"

namespace tenure::monitor {
namespace {

using Labels = Exposition::Labels;

void add_host(const Figures& figures, Exposition& out) {
  const Vitals& vitals = figures.vitals;
  out.gauge("host_info", "This host's name and ID, and Tenure's version.")
      .add(1, {{"name", figures.host.name},
               {"host_id", vitals.renewed ? std::to_string(vitals.id) : ""},
               {"version", TENURE_VERSION}});
  out.gauge("host_state", "1 for the state that this host is in.");
  for (const char* state : {"joining", "joined", "leaving", "expired"}) {
    out.add(figures.host.state == state, {{"state", state}});
  }
  out.gauge("host_was_reset", "1 if Tenure had this host reset before this boot.")
      .add(figures.host.was_reset);
  out.gauge("host_uptime_seconds", "The time since this host booted.").add(boot_time());
  out.histogram("loop_delay_seconds", "How late the daemon woke, once a second.")
      .add(figures.tallies.loop_delay);
  out.counter("log_lines_dropped_total", "Lines lost to a flood or a stalled log.")
      .add(figures.host.dropped_log_lines);
}

void add_renewals(const Figures& figures, Exposition& out) {
  out.histogram("renewal_duration_seconds", "From when a renewal was due until a majority had it.")
      .add(figures.tallies.renewals);
  out.counter("late_renewals_total", "Renewals that took a second or more.")
      .add(figures.tallies.late_renewals);
  if (!figures.vitals.renewed) return;
  const Duration age = figures.now - *figures.vitals.renewed;
  out.gauge("renewal_age_seconds", "Since the last renewal that a majority has was sent.").add(age);
  out.gauge("time_to_expiry_seconds", "Until holders are killed, if no renewal gets through.")
      .add(std::max(figures.vitals.timers.expiry - age, 0us));
}

// Every host exports these, so a mass death must not multiply them by the fleet.
void add_deaths(const Figures& figures, Exposition& out) {
  constexpr size_t kMostNamed = 32;
  constexpr Duration kNamedFor = 10min;
  std::vector<HostStatus> hosts = figures.hosts;
  std::ranges::copy(figures.vitals.succeeded, std::back_inserter(hosts));
  std::erase_if(hosts, [&](const HostStatus& host) {
    return host.state != HostStatus::State::kDead || host.silence > host.span.fence + kNamedFor;
  });
  std::ranges::sort(hosts, {}, &HostStatus::silence);
  hosts.resize(std::min(hosts.size(), kMostNamed));
  out.gauge("dead_host", "1 for each host that has died in the last 10 minutes, up to 32.");
  for (const HostStatus& host : hosts) {
    Exposition::Labels labels{{"name", host.name}, {"host_id", std::to_string(host.id)}};
    // A host may die again and again with one ID, and each death needs a series.
    const auto is_an_heir = [&](const HostStatus& other) {
      return other.id == host.id && other.epoch != host.epoch;
    };
    if (std::ranges::any_of(figures.hosts, is_an_heir))
      labels.emplace_back("epoch", std::to_string(host.epoch));
    out.add(1, labels);
  }
}

void add_cluster(const Figures& figures, Exposition& out) {
  out.counter("verdicts_total", "Hosts that this one found dead. Several may find the same one.")
      .add(figures.vitals.verdicts);
  const auto& cluster = figures.vitals.cluster;
  if (!cluster) return;
  out.gauge("cluster_info", "The cluster's ID.")
      .add(1, {{"cluster_id", inspect::cluster_name(cluster->origin)}});
  out.gauge("renew_interval_seconds", "The time between renewals.")
      .add(figures.vitals.timers.renew);
  out.gauge("expiry_time_seconds", "From a renewal to the expiry.")
      .add(figures.vitals.timers.expiry);
  out.gauge("fence_time_seconds", "From a renewal to the reset.").add(figures.vitals.timers.fence);
  out.gauge("host_ids", "How many host IDs the cluster has.").add(cluster->layout.host_ids);
  out.gauge("hosts", "Host IDs by the state of their last holder, as this host last saw them.");
  using State = HostStatus::State;
  for (const State state : {State::kLive, State::kLeft, State::kDead}) {
    out.add(std::ranges::count(figures.hosts, state, &HostStatus::state),
            {{"state", name_of(state)}});
  }
  add_deaths(figures, out);
}

void add_leases(const Figures& figures, Exposition& out) {
  out.gauge("leases_held", "Leases that this host's clients hold.").add(figures.held);
  out.gauge("leases_waiting", "Leases that this host's clients wait for.")
      .add(figures.host.waiting);
  const LeaseCensus& census = figures.vitals.leases;
  out.gauge("leases", "Leases that this host has or is giving up, by their state here.");
  for (size_t state = 1; state < kLeaseStates; ++state)
    out.add(census.in_state[state], {{"state", name_of(static_cast<LeaseState>(state))}});
  out.gauge("lease_kept_seconds", "The longest that a lease has been kept since its holder ended.")
      .add(census.longest_kept);
  out.gauge("lease_entries", "Leases that this host holds, offers, claims or queues for on disk.")
      .add(figures.vitals.entries);
  out.gauge("lease_entries_limit", "How many fit, if the rest are as long as the longest.")
      .add(figures.vitals.most_entries);
  out.histogram("acquire_duration_seconds", "How long each lease was asked for, by the outcome.");
  const std::pair<std::optional<ErrorCode>, const char*> outcomes[] = {
      {std::nullopt, "granted"},         {ErrorCode::kBusy, "busy"},
      {ErrorCode::kTimeout, "timeout"},  {ErrorCode::kUnavailable, "unavailable"},
      {ErrorCode::kRefused, "refused"},  {ErrorCode::kCancelled, "cancelled"},
      {ErrorCode::kOutdated, "outdated"}};
  for (const auto& [code, outcome] : outcomes) {
    const auto found = figures.tallies.acquires.find(code);
    out.add(found != figures.tallies.acquires.end() ? found->second : Histogram(),
            {{"outcome", outcome}});
  }
}

Labels disk_labels(size_t place, Labels more = {}) {
  more.emplace(more.begin(), "disk", std::to_string(place));
  return more;
}

void add_disks(const Figures& figures, Exposition& out) {
  const std::vector<Vitals::Disk>& disks = figures.vitals.disks;
  const auto each = [&](auto figure) {
    for (const size_t d : places_in(figures.vitals.places)) out.add(figure(d), disk_labels(d));
  };
  out.gauge("disk_info", "Each disk's address.");
  for (const size_t d : places_in(figures.vitals.places)) {
    out.add(1, disk_labels(d, {{"address", disks[d].status.address}}));
  }
  out.gauge("disk_state", "1 for the state that this host sees the disk in.");
  for (const size_t d : places_in(figures.vitals.places)) {
    for (size_t number = 0; number < DiskStatus::kStates; ++number) {
      const auto state = static_cast<DiskStatus::State>(number);
      out.add(disks[d].status.state == state, disk_labels(d, {{"state", name_of(state)}}));
    }
  }
  out.gauge("disk_votes", "1 unless the disk is voted out, or on its way out or back in.");
  each([&](size_t d) { return disks[d].status.vote == Vote::kVoting; });
  out.gauge("disk_latency_seconds", "What a small request takes now. It rises during a stall.");
  each([&](size_t d) { return disks[d].delay; });
  out.gauge("disk_bad_sectors",
            "Bad or unreadable sectors before the areas, at this host's last check.");
  each([&](size_t d) { return figures.bad_sectors[d]; });
  out.counter("disk_disconnections_total", "Connections to the disk that broke.");
  each([&](size_t d) { return disks[d].traffic.disconnections; });
}

void add_traffic(const Vitals& vitals, Exposition& out) {
  const std::vector<Vitals::Disk>& disks = vitals.disks;
  const auto each = [&](auto figure) {
    for (const size_t d : places_in(vitals.places)) {
      out.add(disks[d].traffic.reads.*figure, disk_labels(d, {{"op", "read"}}));
      out.add(disks[d].traffic.writes.*figure, disk_labels(d, {{"op", "write"}}));
    }
  };
  out.histogram("disk_request_duration_seconds", "Requests that the disk served.");
  each(&Traffic::Direction::latency);
  out.counter("disk_bytes_total", "The bytes of those requests.");
  each(&Traffic::Direction::bytes);
  out.counter("disk_failures_total", "Requests that failed, or that this host gave up on.");
  each(&Traffic::Direction::failures);
}

}  // namespace

std::string as_metrics(const Figures& figures) {
  Exposition out;
  add_host(figures, out);
  add_renewals(figures, out);
  add_cluster(figures, out);
  add_leases(figures, out);
  add_disks(figures, out);
  add_traffic(figures.vitals, out);
  return out.text();
}

}  // namespace tenure::monitor
