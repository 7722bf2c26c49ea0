#include "protocol/core/bequests.h"

#include <algorithm>

#include "protocol/core/area.h"

namespace tenure {

Task<std::optional<Bequests>> read_bequests(Disks& disks, const Roster& roster, HostId id) {
  const Record& record = roster.record(id);
  if (roster.drained(id) == disks.all() || roster.hidden().contains(id) || record.area_sectors == 0)
    co_return std::nullopt;
  if (!roster.strays().filter(id).empty()) co_return std::nullopt;
  const Range whole{disks.layout().area(id), record.area_sectors};
  const bool inherited = record.inherited;
  const Area area = co_await read_area(disks, id, record, whole, From::kMajority);
  if (!area.complete || !area.up_to_date) co_return std::nullopt;
  const std::vector<Entry>& entries = area.entries;
  if (inherited && !lists_bequests(entries)) co_return std::nullopt;
  // No lease has an empty name. With this one, a list of no leases differs from no list.
  Bequests bequests{{"", NamedDisks()}};
  for (const Entry& entry : entries) {
    if (entry.is_bequest() || entry.unended_writes().any())
      bequests[std::string(entry.lease)] |= disks.image_arrays().of(entry.named_disks());
  }
  co_return bequests;
}

std::vector<Entry> entries_for(const Bequests& bequests) {
  std::vector<Entry> entries;
  for (const auto& [lease, image_disks] : bequests) {
    entries.push_back({.lease = lease,
                       .state = EntryState::kValue,
                       .image_disks = image_disks.all,
                       .pid = static_cast<uint32_t>(bequests.size()),
                       .disputed = image_disks.disputed});
  }
  return entries;
}

// A bequest never moves or changes, so a count shows whether a read has missed one.
bool lists_bequests(std::span<const Entry> entries) {
  const auto first = std::ranges::find_if(entries, &Entry::is_bequest);
  return first != entries.end() &&
         std::cmp_equal(std::ranges::count_if(entries, &Entry::is_bequest), first->pid);
}

NamedDisks bequeathed(std::span<const Entry> entries, std::string_view lease) {
  entries = entries_named(entries, lease);
  const auto found = std::ranges::find_if(entries, &Entry::is_bequest);
  return found != entries.end() ? found->named_disks() : NamedDisks();
}

}  // namespace tenure
