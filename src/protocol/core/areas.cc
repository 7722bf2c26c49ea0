#include "protocol/core/areas.h"

#include <algorithm>
#include <set>

namespace tenure {
namespace {

constexpr size_t kMostCachedSectors = 2048;
static_assert(kMostCachedSectors > Layout::kAreaSectors);
// For more of one record's leases, its whole area is read.
constexpr size_t kMostLeasesInAPart = 3;

// A smaller area costs less to read than a page and then a sector.
bool is_large(const Record& record) {
  return record.area_sectors > kRequestCost && record.has_pages();
}

}  // namespace

Areas::Areas(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {
  tasks_.spawn(keep_forgetting());
}

Areas::Host::Host(Areas& areas, HostId id)
    : reads(areas.scheduler_, [&areas, id] { return areas.fetch(id); }),
      refreshes(areas.scheduler_, [&areas, id] { return areas.fetch_record(id); }) {}

// The next read replaces the cached one, so it covers that one's leases too.
void Areas::Host::ask_for(const std::optional<LeaseKey>& lease, Stamp record) {
  if (asked && asked->empty() && cached && cached->as_of == record) asked = cached_for;
  if (asked && lease && std::ranges::count(*asked, *lease) == 0) asked->push_back(*lease);
  if (!lease || (asked && asked->size() > kMostLeasesInAPart)) asked.reset();
}

bool Areas::at_hand(HostId id, const std::optional<LeaseKey>& lease) const {
  const auto found = hosts_.find(id);
  if (found == hosts_.end()) return false;
  const Host& host = found->second;
  return host.cached && host.cached->as_of == roster_.record(id).stamp &&
         (!host.cached_for || (lease && std::ranges::count(*host.cached_for, *lease) > 0));
}

Task<std::shared_ptr<const Area>> Areas::read(HostId id, std::optional<LeaseKey> lease) {
  if (at_hand(id, lease)) co_return host(id).cached;
  host(id).ask_for(lease, roster_.record(id).stamp);
  co_return co_await host(id).reads.next();
}

void Areas::prefetch(HostId id, std::optional<LeaseKey> lease) {
  if (reads_.is_full() || at_hand(id, lease) || host(id).reads.busy()) return;
  host(id).ask_for(lease, roster_.record(id).stamp);
  host(id).reads.start();
}

Task<Time> Areas::refresh(HostId id) { co_return co_await host(id).refreshes.next(); }

Task<std::shared_ptr<const Area>> Areas::fetch(HostId id) {
  Scope scope = std::exchange(host(id).asked, Scope(std::in_place));
  Elevator::Ticket ticket(reads_, order(id));
  const uint64_t drops = drops_;
  co_await ticket.wait();
  if (drops != drops_ && !host(id).reads.is_awaited()) co_return nullptr;
  if (!host(id).asked) scope.reset();
  co_return co_await load(id, std::move(scope));
}

Task<std::shared_ptr<const Area>> Areas::load(HostId id, Scope scope) {
  const auto has = [&](const std::optional<LeaseKey>& lease) { return at_hand(id, lease); };
  if (scope ? std::ranges::all_of(*scope, has) : has({})) co_return host(id).cached;
  std::optional<Area> area;
  if (scope) area = co_await load_part(id, *scope);
  if (!area) {
    scope.reset();
    const Record& record = roster_.record(id);
    const Range whole{disks_.layout().area(id), record.area_sectors};
    area = co_await read_area(disks_, id, record, whole);
  }
  auto shared = std::make_shared<const Area>(std::move(*area));
  if (shared->complete && shared->up_to_date) remember(id, shared, std::move(scope));
  co_return shared;
}

// Returns nothing unless pages say where those leases' entries are.
Task<std::optional<Area>> Areas::load_part(HostId id, const std::vector<LeaseKey>& leases) {
  const Record& record = roster_.record(id);
  Pages::Wanted wanted;
  for (const LeaseKey& lease : leases) {
    if (is_large(record) && pages_.lacks(id, row_of(lease))) wanted[id].set(row_of(lease));
  }
  if (!wanted.empty() && !record.inherited) co_await pages_.read(std::move(wanted));
  // Only the whole area shows whether its list of bequests is whole.
  if (record.inherited) co_return std::nullopt;

  Stamp newest;
  Generation floor = 0;
  std::set<uint16_t> sectors;
  for (const LeaseKey& lease : leases) {
    const Page* page = pages_.find(id, row_of(lease));
    if (page == nullptr) co_return std::nullopt;
    newest = std::max(newest, page->stamp);
    if (scheduler_.defends("newer-page-has-a-floor")) floor = std::max(floor, page->floor);
    for (const Slot slot : page->slots_of(lease)) sectors.insert(slot.sector());
  }
  scheduler_.reached("areas: a page said which sectors to read");
  Ranges ranges;
  for (const uint16_t index : sectors) {
    // An entry beyond the record's sectors is younger than the record.
    if (index < record.area_sectors) ranges.add({disks_.layout().area(id) + index});
  }
  Area area = co_await read_area(disks_, id, record, std::move(ranges));
  area.newest = std::max(area.newest, newest);
  area.floor = std::max(area.floor, floor);
  co_return area;
}

Task<Time> Areas::fetch_record(HostId id) {
  Elevator::Ticket ticket(reads_, order(id));
  co_await ticket.wait();
  const Layout& layout = disks_.layout();
  if (roster_.in_use(id)) co_await roster_.read({layout.notice_page(id)}, From::kMajority);
  const Time began = co_await prove_records(disks_, roster_, {layout.record(id)});
  // The area is wanted next, and on a busy disk another turn could take a whole sweep to come.
  if (roster_.in_use(id) && !is_large(roster_.record(id))) co_await load(id, Scope());
  co_return began;
}

Task<> Areas::sift(LeaseKey lease, std::vector<HostId> ids) {
  std::erase_if(ids, [&](HostId id) { return !pages_.lacks(id, row_of(lease)); });
  // A lone match is likely to be true, and then the page would only add a round trip.
  const bool is_cheap = ids.size() == 1 && !is_large(roster_.record(ids.front()));
  if (!is_cheap && ask_to_sift(lease, std::exchange(ids, {}))) co_await sifts_.next();
}

void Areas::sift_ahead(const LeaseKey& lease, std::span<const HostId> ids) {
  if (ask_to_sift(lease, ids)) sifts_.start();
}

Task<std::vector<HostId>> Areas::sifted(LeaseKey lease, std::span<const EntryState> states,
                                        HostId own_id, Sight sight) {
  co_await pages_.await_turn();
  std::vector<HostId> ids = pages_.showing(lease, states, sight);
  const auto lacks_page = [&](HostId id) {
    return id != own_id && pages_.lacks(id, row_of(lease));
  };
  if (std::ranges::none_of(ids, lacks_page)) co_return ids;
  std::erase(ids, own_id);
  co_await sift(lease, std::move(ids));
  co_await pages_.await_turn();
  co_return pages_.showing(lease, states, sight);
}

bool Areas::ask_to_sift(const LeaseKey& lease, std::span<const HostId> ids) {
  bool asked = false;
  for (const HostId id : ids) {
    if (!pages_.lacks(id, row_of(lease))) continue;
    unsifted_.resize(roster_.size() + 1);
    unsifted_[id].set(row_of(lease));
    asked = true;
  }
  return asked;
}

// Many pages of a few hosts cost more to read than those hosts' areas.
Task<bool> Areas::fetch_pages() {
  const Pages::Pin pin(pages_, Rows().set());
  const std::vector<Rows> asked = std::exchange(unsifted_, {});
  Pages::Wanted wanted;
  for (HostId id = 1; id < asked.size(); ++id) {
    for (uint64_t rows = asked[id].to_ullong(); rows != 0; rows &= rows - 1) {
      if (pages_.lacks(id, std::countr_zero(rows))) wanted[id].set(std::countr_zero(rows));
    }
  }
  std::vector<HostId> whole;
  size_t cost = 0;
  for (const auto& [id, rows] : wanted) {
    const size_t area = at_hand(id, {}) ? 0 : kRequestCost + roster_.record(id).area_sectors;
    if (area < rows.count() * kRequestCost) whole.push_back(id);
    cost += std::min(area, rows.count() * kRequestCost);
  }
  std::vector<Task<>> reads;
  if (!whole.empty() && cost < pages_.cost_of(wanted)) {
    for (const HostId id : whole) reads.push_back(derive_pages(id, wanted.extract(id).mapped()));
  }
  reads.push_back(pages_.read(std::move(wanted)));
  co_await run_together(scheduler_, std::move(reads));
  co_return true;
}

Task<> Areas::derive_pages(HostId id, Rows rows) {
  const std::shared_ptr<const Area> area = co_await read(id);
  if (!area->complete || !area->up_to_date || !area->source) co_return;
  scheduler_.reached("areas: worked out pages from an area");
  std::array<std::vector<Slot>, Layout::kRows> slots;
  const Range sectors = area->source->range();
  std::vector<Entry> entries;
  for (size_t index = 0; index < sectors.count; ++index, entries.clear()) {
    decode_entries(*area->source->newest(sectors.first + index), entries);
    for (const Entry& entry : entries) {
      const LeaseKey key = LeaseKey::of(entry.lease);
      if (rows[row_of(key)]) slots[row_of(key)].push_back(Slot::of(entry, key, index));
    }
  }
  for (size_t row = 0; row < Layout::kRows; ++row) {
    std::ranges::sort(slots[row]);
    if (rows[row]) pages_.learn(id, row, area->as_of, {area->newest, area->floor, slots[row]});
  }
}

void Areas::remember(HostId id, std::shared_ptr<const Area> area, Scope scope) {
  const size_t sectors = 1 + (area->source ? area->source->sectors() : 0);
  shrink_cache_to(kMostCachedSectors - sectors);
  host(id).cached = std::move(area);
  host(id).cached_for = std::move(scope);
  cache_order_.emplace_back(id, sectors);
  cached_sectors_ += sectors;
}

void Areas::shrink_cache_to(size_t sectors) {
  for (; cached_sectors_ > sectors; cache_order_.pop_front()) {
    host(cache_order_.front().first).cached.reset();
    cached_sectors_ -= cache_order_.front().second;
  }
}

Task<> Areas::keep_forgetting() {
  for (;;) {
    co_await scheduler_.sleep(disks_.timers().refresh());
    shrink_cache_to(0);
    roster_.filters().shrink();
    std::erase_if(hosts_, [](const auto& host) {
      return !host.second.reads.busy() && !host.second.refreshes.busy();
    });
  }
}

}  // namespace tenure
