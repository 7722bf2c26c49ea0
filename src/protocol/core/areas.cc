#include "protocol/core/areas.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr size_t kMostCachedSectors = 2048;
static_assert(kMostCachedSectors > Layout::kAreaSectors);

Area decode_area(Reading reading, Stamp record) {
  Area area{.as_of = record, .newest = record, .complete = true};
  for (SectorNo sector = reading.range().first; sector < reading.range().end(); ++sector) {
    std::optional<SectorView> copy = reading.newest(sector, record.incarnation());
    if (!copy || stamp_of(*copy) < record) copy = reading.newest(sector);
    const Stamp stamp = copy ? stamp_of(*copy) : Stamp{};
    area.newest = std::max(area.newest, stamp);
    // Every write covers the whole area, so one copy that is as new as the record is enough.
    if (stamp < record) area.up_to_date = false;
    if (stamp < record && !reading.is_exhaustive(sector)) area.complete = false;
    if (stamp.incarnation() > record.incarnation()) area.complete = false;
    if (copy && stamp.incarnation() == record.incarnation())
      area.floor = std::max(area.floor, decode_entries(*copy, area.entries));
  }
  area.entries.shrink_to_fit();
  area.source = std::move(reading);
  return area;
}

// A disk that the host cannot write to may have no intact copy at all, which must not make this
// read wait for a disk that we cannot reach.
Task<Area> read_area(Disks& disks, Range range, From from, Stamp record) {
  ReadOptions options(from);
  options.enough = record;
  co_return decode_area(co_await read(disks, range, options), record);
}

}  // namespace

const Entry* Area::find(std::string_view lease) const {
  const auto found = std::ranges::find_if(entries, [&](const Entry& entry) {
    return entry.lease == lease && entry.state != EntryState::kValue;
  });
  return found != entries.end() ? &*found : nullptr;
}

Areas::Areas(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {
  tasks_.spawn(keep_forgetting());
}

Areas::Host::Host(Areas& areas, HostId id)
    : reads(areas.disks_.scheduler(), [&areas, id] { return areas.fetch(id); }),
      refreshes(areas.disks_.scheduler(), [&areas, id] { return areas.fetch_record(id); }) {}

bool Areas::at_hand(HostId id) const {
  const auto found = hosts_.find(id);
  return found != hosts_.end() && found->second.cached &&
         found->second.cached->as_of == roster_.record(id).stamp;
}

Task<std::shared_ptr<const Area>> Areas::read(HostId id) {
  if (at_hand(id)) co_return host(id).cached;
  co_return co_await host(id).reads.next();
}

void Areas::prefetch(HostId id) {
  if (!reads_.is_full() && !at_hand(id) && !host(id).reads.busy()) host(id).reads.start();
}

Task<Time> Areas::refresh(HostId id) { co_return co_await host(id).refreshes.next(); }

Task<std::shared_ptr<const Area>> Areas::fetch(HostId id) {
  Elevator::Ticket ticket(reads_, order(id));
  const uint64_t drops = drops_;
  co_await ticket.wait();
  if (drops != drops_ && !host(id).reads.is_awaited()) co_return nullptr;
  co_return co_await load(id);
}

Task<std::shared_ptr<const Area>> Areas::load(HostId id) {
  if (at_hand(id)) co_return host(id).cached;
  const Stamp stamp = roster_.record(id).stamp;
  const Range range{disks_.layout().area(id), roster_.record(id).area_sectors};
  const uint32_t changes = roster_.record(id).changes;
  Area area{.as_of = stamp, .newest = stamp, .complete = true};
  if (range.count > 0) area = co_await read_area(disks_, range, From::kOne, stamp);
  if (!area.up_to_date) {
    disks_.scheduler().reached("areas: one disk's copy was behind");
    area = co_await read_area(disks_, range, From::kMajority, stamp);
  }
  if (!area.complete) area = co_await read_area(disks_, range, From::kAll, stamp);
  area.changes = changes;
  auto shared = std::make_shared<const Area>(std::move(area));
  if (shared->complete && shared->up_to_date) remember(id, shared);
  co_return shared;
}

Task<Time> Areas::fetch_record(HostId id) {
  Elevator::Ticket ticket(reads_, order(id));
  co_await ticket.wait();
  const Layout& layout = disks_.layout();
  if (roster_.in_use(id)) co_await roster_.read({layout.notice_page(id)}, From::kMajority);
  const Time began = co_await prove_records(disks_, roster_, {layout.record(id)});
  // The area is wanted next, and on a busy disk another turn could take a whole sweep to come.
  if (roster_.in_use(id)) co_await load(id);
  co_return began;
}

void Areas::remember(HostId id, std::shared_ptr<const Area> area) {
  const size_t sectors = roster_.record(id).area_sectors + 1;
  shrink_cache_to(kMostCachedSectors - sectors);
  host(id).cached = std::move(area);
  cache_order_.emplace_back(id, sectors);
  cached_sectors_ += sectors;
}

void Areas::shrink_cache_to(size_t sectors) {
  for (; cached_sectors_ > sectors; cache_order_.pop_front()) {
    host(cache_order_.front().first).cached.reset();
    cached_sectors_ -= cache_order_.front().second;
  }
}

// Each renewal outdates its host's copy anyway.
Task<> Areas::keep_forgetting() {
  for (;;) {
    co_await disks_.scheduler().sleep(disks_.timers().refresh());
    shrink_cache_to(0);
    std::erase_if(hosts_, [](const auto& host) {
      return !host.second.reads.busy() && !host.second.refreshes.busy();
    });
  }
}

}  // namespace tenure
