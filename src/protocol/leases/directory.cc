#include "protocol/leases/directory.h"

#include <map>
#include <set>

namespace tenure {
namespace {

constexpr size_t kReadAhead = 16;

std::vector<HostId> hosts_to_read(const Roster& roster, const std::vector<std::string>& leases) {
  if (leases.empty()) return roster.live_ids();
  std::set<HostId> ids;
  for (const std::string& lease : leases) {
    const Filter::Positions held = Filter::positions(LeaseKey::of(lease), EntryState::kHeld);
    for (const HostId id : roster.filters().matches(held)) {
      if (roster.in_use(id)) ids.insert(id);
    }
  }
  return {ids.begin(), ids.end()};
}

}  // namespace

Task<std::vector<LeaseStatus>> look_up_holders(Roster& roster, Areas& areas,
                                               const std::vector<std::string>& leases) {
  const std::vector<HostId> ids = hosts_to_read(roster, leases);
  std::map<std::string, LeaseStatus> known;
  for (size_t i = 0; i < ids.size(); ++i) {
    for (size_t next = i; next < std::min(ids.size(), i + kReadAhead); ++next)
      areas.prefetch(ids[next]);
    const std::shared_ptr<const Area> area = co_await areas.read(ids[i]);
    for (const Entry& entry : area->entries) {
      const std::string lease(entry.lease);
      if (entry.state != EntryState::kHeld && entry.state != EntryState::kOffered) continue;
      // A sector that is behind its record may be left over from when the area was last this large.
      if (!area->up_to_date &&
          !roster.filters().matches(ids[i],
                                    Filter::positions(LeaseKey::of(lease), EntryState::kHeld)))
        continue;
      // The areas are read at different moments, so a lease that moved can show up in two.
      LeaseStatus& status = known[lease];
      if (status.holder && status.holder->generation > entry.generation) continue;
      status = {
          lease,
          Holder{ids[i], area->as_of.epoch, roster.record(ids[i]).host_name, entry.generation},
          entry.is_offer()};
    }
  }
  std::vector<LeaseStatus> found;
  if (leases.empty()) {
    for (auto& [lease, status] : known) found.push_back(std::move(status));
  }
  for (const std::string& lease : leases)
    found.push_back(known.try_emplace(lease, lease).first->second);
  co_return found;
}

}  // namespace tenure
