#include "protocol/requests/status.h"

#include "protocol/core/drain_wording.h"
#include "protocol/core/rings.h"
#include "protocol/requests/directory.h"

namespace tenure {
namespace {

// No record shows a holder, but a grant here would still wait: see DrainDuties::undrained.
void note_unseen_holders(Disks& disks, Roster& roster, LeaseStatus& lease) {
  if (lease.state != LeaseStatus::State::kFree) return;
  lease.undrained = roster.drain_for_the_unknown(LeaseKey::of(lease.lease), disks.all());
  if (lease.undrained.none()) return;
  lease.state = LeaseStatus::State::kDraining;
  lease.waits_for = fmt::format(
      "this host's drain check of {}, as it cannot rule out a holder that it has not seen",
      list_disks(lease.undrained));
}

// The first slot has only every other pulse, and none while it waits for a drain check.
Task<> follow_late_hosts(Disks& disks, Roster& roster, From from) {
  constexpr size_t kMostWholeRings = 8;
  const Time now = disks.scheduler().now();
  std::vector<HostId> ids = roster.live_ids();
  std::erase_if(ids,
                [&](HostId id) { return roster.silence(id, now) < disks.timers().renew + 2s; });
  if (ids.empty()) co_return;
  const size_t slots = ids.size() <= kMostWholeRings ? Layout::kPulseSlots : 2;
  Ranges rings;
  co_await roster.read(add_rings(rings, disks.layout(), ids, slots), from);
}

}  // namespace

Task<bool> read_hosts_and_leases(Disks& disks, Roster& roster, Areas& areas,
                                 const std::vector<std::string>& leases, ClusterStatus& status) {
  const From from = disks.is_majority(disks.trusted()) ? From::kMajority : From::kAll;
  const Reading reading = co_await roster.read(disks.layout().table(), from);
  co_await roster.read(Range{disks.layout().pulse(1, 0), roster.size()}, from);
  co_await follow_late_hosts(disks, roster, from);
  // A disk that may have forgotten proves nothing, unless every other has answered too.
  if (from == From::kAll && !disks.is_everything(reading.answered())) co_return false;
  // A record that cannot be read may be that of a host that has joined again.
  status.hosts = roster.hosts();
  std::erase_if(status.hosts, [&](const HostStatus& host) {
    const SectorNo record = disks.layout().record(host.id);
    return roster.disputes().is_open(host.id) ||
           (host.state != HostStatus::State::kLive && !reading.proves(record) &&
            !reading.is_exhaustive(record));
  });
  if (const std::optional<HostId> id = co_await find_unknown_record(disks, roster, reading)) {
    status.problem = describe_unknown_record(roster, *id);
    co_return true;
  }
  status.hosts = roster.hosts();
  Result<std::vector<LeaseStatus>> found = co_await look_up_holders(disks, roster, areas, leases);
  if (found) {
    status.leases = std::move(*found);
    for (LeaseStatus& lease : status.leases) note_unseen_holders(disks, roster, lease);
  } else {
    status.problem = found.error();
  }
  co_return true;
}

}  // namespace tenure
