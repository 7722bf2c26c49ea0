#include "protocol/requests/status.h"

#include "protocol/core/doubts.h"
#include "protocol/core/drain_wording.h"
#include "protocol/io/knock.h"
#include "protocol/requests/directory.h"
#include "protocol/requests/silences.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kSlowRead = 250ms;
constexpr Duration kLookAgainAfter = 1s;
constexpr size_t kFewRings = 8;
constexpr Duration kHurryAfter = 2s;

// A slow disk's window is sized for a whole fleet's work, and a report would not get through it in
// time. So it has the urgent one while no takeover needs the room. In a large fleet that is only
// for a host that is alone in asking.
Task<> hurry_if_alone(Disks& disks, const Roster& roster) {
  const auto must_give_way = [&] { return disks[0].queue().is_takeover_announced(); };
  if (disks.latency() <= kSlowRead) co_await disks.scheduler().sleep(kHurryAfter);
  if (disks.slow().none() || must_give_way()) co_return;
  if (roster.are_many() && !co_await knock(disks, 0us)) co_return;
  co_await disks.in_a_hurry(disks.changed().until(must_give_way));
}

// No record shows a holder, but a grant here would still wait: see DrainDuties::undrained and
// Doubts.
void note_unseen_holders(Disks& disks, Roster& roster, LeaseStatus& lease) {
  if (lease.state != LeaseStatus::State::kFree) return;
  lease.undrained = roster.drain_for_the_unknown(LeaseKey::of(lease.lease), disks.all());
  for (const HostId id : hosts_in_doubt(disks, roster, disks.answering()))
    lease.undrained |= undrained_in_doubt(disks, roster, id);
  if (lease.undrained.none()) return;
  lease.state = LeaseStatus::State::kDraining;
  lease.waits_for = fmt::format(
      "this host's drain check of {}, as it cannot rule out a holder that it has not seen",
      list_disks(lease.undrained));
}

// Returns the time as of which the roster then knows which hosts are late. The first slot has only
// every other pulse, and none while it waits for a drain check, so it can only clear a host.
Task<Time> read_pulses(Disks& disks, Roster& roster, From from,
                       std::optional<std::vector<HostId>> only = {}) {
  const Timers& timers = disks.timers();
  // On slow disks a report has no time to spare, so it allows for a pulse in the second slot.
  const bool is_slow = disks.latency() > kSlowRead;
  const Time as_of =
      disks.scheduler().now() - (is_slow ? timers.refresh() - timers.slow_renew() : 0us);
  if (!only) co_await roster.read(Range{disks.layout().pulse(1, 0), roster.size()}, from);

  const auto is_on_time = [&](HostId id) {
    return !silence_after(roster.silence(id, as_of), timers);
  };
  const auto is_fresh = [&](HostId id) {
    return is_slow ? is_on_time(id) : roster.silence(id, as_of) < timers.renew + 2s;
  };
  std::vector<HostId> ids = only.value_or(roster.live_ids());
  std::erase_if(ids, is_fresh);
  if (ids.size() > kFewRings) {
    Ranges usual_slots;
    co_await roster.read(add_rings(usual_slots, disks.layout(), ids, 2), from);
    std::erase_if(ids, is_on_time);
  }
  Ranges rings;
  if (!ids.empty()) co_await roster.read(add_rings(rings, disks.layout(), ids), from);
  co_return as_of;
}

// The time that the rest of a report takes is no silence of theirs.
std::vector<HostStatus> hosts_as_of(const Roster& roster, Time time) {
  std::vector<HostStatus> hosts = roster.hosts();
  std::erase_if(hosts, [&](const HostStatus& host) {
    return !roster.in_use(host.id) && roster.strays().may_run(host.id);
  });
  for (HostStatus& host : hosts) host.silence = roster.silence(host.id, time);
  return hosts;
}

size_t leases_of(const std::vector<HostStatus>& hosts) {
  size_t leases = 0;
  for (const HostStatus& host : hosts)
    leases += host.state == HostStatus::State::kLive ? host.leases : 0;
  return leases;
}

Task<> read_leases(Disks& disks, Roster& roster, Areas& areas,
                   const std::vector<std::string>& leases, const std::vector<HostId>& ids,
                   ClusterStatus& status) {
  std::optional<HostId> stray = roster.strays().holder_of(leases);
  const Result<Directory> found = co_await read_directory(disks, roster, areas, leases, ids);
  if (!stray) stray = roster.strays().holder_of(leases);
  if (stray) {
    status.problem = describe_stray(*stray);
  } else if (found) {
    status.leases = found->report(leases);
    for (LeaseStatus& lease : status.leases) note_unseen_holders(disks, roster, lease);
  } else {
    status.problem = found.error();
  }
}

Task<> search_for_holders(Disks& disks, Roster& roster, Areas& areas,
                          const std::vector<std::string>& leases, ClusterStatus& status) {
  const std::vector<HostId> ids = co_await hosts_concerned(disks, roster, areas, leases, true);
  std::vector<HostId> live = ids;
  std::erase_if(live, [&](HostId id) { return !roster.in_use(id); });
  status.hosts = hosts_as_of(roster, co_await read_pulses(disks, roster, From::kMajority, live));
  std::erase_if(status.hosts,
                [&](const HostStatus& host) { return !std::ranges::binary_search(ids, host.id); });
  co_await read_leases(disks, roster, areas, leases, ids, status);
}

}  // namespace

Task<bool> read_hosts_and_leases(Disks& disks, Roster& roster, Areas& areas,
                                 const std::vector<std::string>& leases, StatusScope scope,
                                 ClusterStatus& status) {
  if (scope.only_holders && leases.empty()) co_return true;
  Tasks hurrying;
  hurrying.spawn(hurry_if_alone(disks, roster));
  const From from = disks.is_majority(disks.trusted()) ? From::kMajority : From::kAll;
  if (scope.only_holders && from == From::kMajority && disks.layout().has_cache()) {
    co_await search_for_holders(disks, roster, areas, leases, status);
    co_return true;
  }
  const Reading reading = co_await roster.read(disks.layout().table(), from);
  const Time as_of = co_await read_pulses(disks, roster, from);
  // A disk that may have forgotten proves nothing, unless every other has answered too.
  if (from == From::kAll && !disks.has_all_in_use(reading.answered(), reading.started()))
    co_return false;
  // A record that cannot be read may be that of a host that has joined again.
  status.hosts = hosts_as_of(roster, as_of);
  std::erase_if(status.hosts, [&](const HostStatus& host) {
    const SectorNo record = disks.layout().record(host.id);
    return host.state != HostStatus::State::kLive && !reading.proves(record) &&
           !reading.is_exhaustive(record);
  });
  if (const std::optional<HostId> id = co_await find_unknown_record(disks, roster, reading)) {
    status.problem = describe_unknown_record(*id);
    co_return true;
  }
  status.hosts = hosts_as_of(roster, as_of);
  status.leases_are_left_out = leases.empty() && scope.most_listed != 0 &&
                               leases_of(status.hosts) > scope.most_listed &&
                               !roster.strays().holder_of(leases);
  if (status.leases_are_left_out) co_return true;
  const std::vector<HostId> ids = co_await hosts_concerned(disks, roster, areas, leases, false);
  co_await read_leases(disks, roster, areas, leases, ids, status);
  co_return true;
}

Task<std::map<std::string, Generation>> find_taken(Disks& disks, Roster& roster, Areas& areas,
                                                   std::vector<std::string> leases) {
  ClusterStatus status;
  while (!co_await read_hosts_and_leases(disks, roster, areas, leases, {.only_holders = true},
                                         status) ||
         !status.problem.empty()) {
    status = {};
    co_await disks.scheduler().sleep(kLookAgainAfter);
  }
  std::map<std::string, Generation> taken;
  for (const LeaseStatus& lease : status.leases) {
    if (lease.holder || !std::ranges::all_of(lease.claimants, &Holder::shared))
      taken[lease.lease] = lease.holder && lease.offered ? lease.holder->generation : 0;
  }
  co_return taken;
}

}  // namespace tenure
