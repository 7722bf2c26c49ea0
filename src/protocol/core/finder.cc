#include "protocol/core/finder.h"

#include "protocol/core/search.h"

namespace tenure {

Task<Sight> Finder::glance(Sought sought, Lane lane) {
  const auto made = glances_.try_emplace(lane, disks_.scheduler(), searches({From::kOne, lane}));
  return made.first->second.next(sought);
}

SearchQueue::Work Finder::searches(const ReadOptions& options) {
  return [this, options](std::span<const Sought> sought) { return search(sought, options); };
}

Task<Sights> Finder::search(std::span<const Sought> sought, ReadOptions options) {
  Search search(*this, sought, std::move(options));
  co_return co_await search.run();
}

// A stray and the host that outranks it write over each other's pages. On slow disks, the cache's
// further requests cost more than the table's sectors.
bool Finder::uses_cache(size_t rows) const {
  const Layout& layout = disks_.layout();
  if (!layout.has_cache() || !disks_.is_majority(disks_.cached() & ~disks_.slow_for_long()) ||
      !roster_.strays().running().empty())
    return false;
  return !table_costs_less(rows * 2 * (layout.group_of(roster_.size()) + 1), rows);
}

// After the table come the pages or areas of the hosts whose filters are full. Tests have small
// groups, and count as if they were whole.
bool Finder::table_costs_less(size_t cost, size_t rows) const {
  const size_t scale = Grouping().group_size / disks_.layout().grouping.group_size;
  const size_t table = scale * cost_of(disks_.layout().table());
  if (cost <= table) return false;
  size_t pages = 0;
  size_t areas = 0;
  for (const HostId id : roster_.live_ids()) {
    const size_t sectors = roster_.record(id).area_sectors;
    if (sectors <= kRequestCost) continue;
    pages += kRequestCost;
    areas += kRequestCost + sectors;
  }
  return table + std::min(areas, rows * std::min<size_t>(pages, roster_.size())) < cost;
}

}  // namespace tenure
