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
    for (const HostId id : roster.filters().matches(Filter::positions(LeaseKey::of(lease), EntryState::kHeld))) {
      if (roster.in_use(id)) ids.insert(id);
    }
  }
  return {ids.begin(), ids.end()};
}

}  // namespace

Task<std::vector<LeaseStatus>> look_up_holders(Roster& roster, Areas& areas, const std::vector<std::string>& leases) {
  const std::vector<HostId> ids = hosts_to_read(roster, leases);
  std::map<std::string, Holder, std::less<>> holders;
  for (size_t i = 0; i < ids.size(); ++i) {
    for (size_t next = i; next < std::min(ids.size(), i + kReadAhead); ++next) areas.prefetch(ids[next]);
    const std::shared_ptr<const Area> area = co_await areas.read(ids[i]);
    for (const Entry& entry : area->entries) {
      if (entry.state != EntryState::kHeld) continue;
      // The areas are read at different moments, so a lease that moved can show up in two.
      Holder& holder = holders[std::string(entry.lease)];
      if (entry.generation < holder.generation) continue;
      holder = {ids[i], area->as_of.epoch, roster.record(ids[i]).host_name, entry.generation};
    }
  }
  std::vector<LeaseStatus> found;
  if (leases.empty()) {
    for (auto& [lease, holder] : holders) found.push_back({lease, std::move(holder)});
  }
  for (const std::string& lease : leases) {
    const auto holder = holders.find(lease);
    found.push_back({lease, holder != holders.end() ? std::optional(holder->second) : std::nullopt});
  }
  co_return found;
}

}  // namespace tenure
