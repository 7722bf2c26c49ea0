#include "protocol/leases/directory.h"

#include <set>

namespace tenure {
namespace {

constexpr size_t kReadAhead = 16;
constexpr int kMostRereads = 3;

std::vector<HostId> hosts_to_read(const Roster& roster, const std::vector<std::string>& leases) {
  if (leases.empty()) return roster.live_ids();
  std::set<HostId> ids;
  for (const std::string& lease : leases) {
    for (const EntryState state : kHoldingStates) {
      for (const HostId id :
           roster.filters().matches(Filter::positions(LeaseKey::of(lease), state)))
        if (roster.in_use(id)) ids.insert(id);
    }
  }
  return {ids.begin(), ids.end()};
}

bool lacks_a_value(const Area& area) {
  return std::ranges::any_of(area.entries, [&](const Entry& entry) {
    return entry.has_value && find_value(area.entries, entry) == nullptr;
  });
}

}  // namespace

std::vector<Entry> current_entries(const Area& area, const Filter& filter) {
  std::vector<Entry> entries = area.entries;
  std::erase_if(entries, [&](const Entry& entry) {
    if (area.up_to_date || entry.state == EntryState::kValue) return false;
    const EntryState state = entry.is_share() ? EntryState::kSharing : EntryState::kHeld;
    return !filter.matches(Filter::positions(LeaseKey::of(entry.lease), state));
  });
  return entries;
}

// A value that has just moved can show in two sectors.
const Entry* find_value(std::span<const Entry> entries, const Entry& holding) {
  const Entry* newest = nullptr;
  if (!holding.has_value) return newest;
  for (const Entry& entry : entries) {
    const bool fits = entry.state == EntryState::kValue && entry.generation == holding.generation &&
                      entry.lease == holding.lease;
    if (fits && (newest == nullptr || entry.ticket > newest->ticket)) newest = &entry;
  }
  return newest;
}

// A lease that moved can show up in two areas, and then the higher generation counts.
void Directory::add(const Holder& host, std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    if (!entry.is_holding() && !entry.is_share()) continue;
    const std::string lease(entry.lease);
    LeaseStatus& status = known_.try_emplace(lease, lease).first->second;
    if (status.holder && status.holder->generation > entry.generation) continue;
    const Holder holder{host.id, host.epoch, host.host_name, entry.generation, entry.is_share()};
    if (holder.shared) {
      if (status.holder) status = {lease};
      status.readers.push_back(holder);
      continue;
    }
    std::erase_if(status.readers, [&](const Holder& r) { return r.generation < entry.generation; });
    if (!status.readers.empty()) continue;
    const Entry* value = find_value(entries, entry);
    status = {lease, holder, entry.is_offer(), std::string(value != nullptr ? value->value : "")};
  }
}

std::vector<LeaseStatus> Directory::report(const std::vector<std::string>& leases) const {
  std::vector<LeaseStatus> found;
  if (leases.empty()) {
    for (const auto& [lease, status] : known_) found.push_back(status);
  }
  for (const std::string& lease : leases)
    found.push_back(known_.contains(lease) ? known_.at(lease) : LeaseStatus{lease});
  return found;
}

Task<std::vector<LeaseStatus>> look_up_holders(Roster& roster, Areas& areas,
                                               const std::vector<std::string>& leases) {
  const std::vector<HostId> ids = hosts_to_read(roster, leases);
  Directory directory;
  for (size_t i = 0; i < ids.size(); ++i) {
    for (size_t next = i; next < std::min(ids.size(), i + kReadAhead); ++next)
      areas.prefetch(ids[next]);
    std::shared_ptr<const Area> area = co_await areas.read(ids[i]);
    for (int tries = 0; tries < kMostRereads && lacks_a_value(*area); ++tries) {
      co_await areas.refresh(ids[i]);
      area = co_await areas.read(ids[i]);
    }
    const Record& record = roster.record(ids[i]);
    directory.add({ids[i], area->as_of.epoch, record.host_name},
                  current_entries(*area, record.filter));
  }
  co_return directory.report(leases);
}

}  // namespace tenure
