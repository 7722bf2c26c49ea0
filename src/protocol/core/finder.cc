#include "protocol/core/finder.h"

#include "protocol/core/publisher.h"
#include "protocol/core/search.h"

namespace tenure {
namespace {

constexpr Duration kOrphanedAfter = 1s;
constexpr int kRoundTripsToANote = 8;

}  // namespace

Task<Sight> Finder::glance(Sought sought, Lane lane) {
  const auto made = glances_.try_emplace(lane, disks_.scheduler(), searches({From::kOne, lane}));
  return made.first->second.next(sought);
}

SearchQueue::Work Finder::searches(const ReadOptions& options) {
  return [this, options](std::span<const Sought> sought) { return search(sought, options); };
}

Task<Sights> Finder::search(std::span<const Sought> sought, ReadOptions options) {
  // Names that are looked up by the dozen are mostly held, so their rows' pages would all be read.
  const size_t rows = rows_of(sought).count();
  Search search(*this, sought, std::move(options));
  if (table_costs_less(rows * 2 * open_groups(), rows)) search.keep_to_the_table();
  co_return co_await search.run();
}

void Finder::note_waiters(std::span<const Sought> sought, const Sights& sights) {
  if (awaited_.size() > kMaxLeasesPerHost) awaited_.clear();
  for (size_t i = 0; i < sought.size(); ++i) {
    awaited_.erase(sought[i].key.low);
    if (sights[i].awaited || sights[i].suspects != std::vector<HostId>())
      awaited_.insert(sought[i].key.low);
  }
}

Task<double> Finder::sample_crowd() {
  Screen screen(disks_, disks_.scheduler().random() % Layout::kRows, open_groups(), {});
  const Reading reading = co_await read(disks_, screen.cells(), From::kOne);
  screen.take_notes(reading);
  screen.take_flags(reading);
  co_return screen.awaiting_notes(orphaned_before());
}

Generation Finder::orphaned_before() const {
  const Generation now = roster_.clock().at(disks_.scheduler().now());
  const Duration age = kOrphanedAfter + kRoundTripsToANote * disks_.latency();
  return now - std::min<Generation>(now, age.count());
}

// A stray and the host that outranks it write over each other's pages. On slow disks, the cache's
// further requests cost more than a small table's sectors.
bool Finder::uses_cache(size_t rows) const {
  // Hosts that give way to a takeover leave their notes stale.
  if (disks_[0].queue().is_takeover_announced() &&
      roster_.size() <= Publisher::kMostIdsInACheapTable)
    return false;
  if (!disks_.layout().has_cache() || !disks_.is_majority(disks_.cached()) ||
      !roster_.strays().running().empty())
    return false;
  // Each of the cache's round trips would wait for that disk, and the table is one read. Only a few
  // hosts take over at once, so even a large fleet can afford it.
  if (is_taking_over_ && (disks_.keeping_up() & disks_.laggards()).any() &&
      disks_.scheduler().defends("a-takeover-beside-a-far-disk-reads-the-table"))
    return false;
  if (roster_.size() > Publisher::kMostIdsInACheapTable) return true;
  // Each round trip would wait for one slow disk.
  if ((disks_.keeping_up() & disks_.slow()).any() && !disks_.is_majority(disks_.slow()))
    return false;
  return disks_.is_majority(disks_.cached() & ~disks_.slow_for_long()) &&
         !table_costs_less(rows * 2 * open_groups(), rows);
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
