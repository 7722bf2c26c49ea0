#include "protocol/core/area.h"

#include <algorithm>

namespace tenure {

Area Area::of(const Record& record) {
  return {.as_of = record.stamp,
          .changes = record.changes,
          .newest = record.stamp,
          .complete = true,
          .lags_behind = record.area_lags ? std::optional(record.filter) : std::nullopt};
}

void Area::add(SectorNo sector, std::optional<SectorView> copy, Stamp named) {
  const Stamp stamp = copy ? stamp_of(*copy) : Stamp{};
  newest = std::max(newest, stamp);
  if (stamp < named) behind.push_back(sector);
  up_to_date = behind.empty();
  if (stamp.incarnation() > as_of.incarnation()) complete = false;
  if (!copy || stamp.incarnation() != as_of.incarnation()) return;
  // A newer sector may have entries that the filter has yet to show.
  const Filter* filter = lags_behind && stamp == named ? &*lags_behind : nullptr;
  floor = std::max(floor, decode_entries(*copy, entries, filter));
}

const Entry* Area::find(std::string_view lease) const {
  for (const Entry& entry : entries_named(entries, lease)) {
    if (entry.state != EntryState::kValue) return &entry;
  }
  return nullptr;
}

Task<Area> read_area(Disks& disks, HostId id, Record record, Ranges sectors) {
  if (sectors.sectors() == 0) co_return Area::of(record);
  Area area = co_await read_area(disks, id, record, sectors, From::kOne);
  if (!area.up_to_date) {
    disks.scheduler().reached("areas: one disk's copy was behind");
    area = co_await read_area(disks, id, record, sectors, From::kMajority);
  }
  if (!area.complete) area = co_await read_area(disks, id, record, sectors, From::kAll);
  co_return area;
}

Task<Area> read_area(Disks& disks, HostId id, Record record, Ranges sectors, From from) {
  const SectorNo first = disks.layout().area(id);
  std::vector<std::pair<SectorNo, Stamp>> named;
  for (const Range range : sectors) {
    for (SectorNo sector = range.first; sector < range.end(); ++sector)
      named.emplace_back(sector, record.area_stamp(sector - first));
  }
  // A disk that the host cannot write to may have no intact copy at all, which must not make this
  // read wait for a disk that we cannot reach. One copy that is as new as the record says will do.
  ReadOptions options(from);
  options.enough = [&](const Reading& reading) {
    const auto is_there = [&](auto one) {
      return reading.as_new_as(one.first, one.second).has_value();
    };
    return std::ranges::all_of(named, is_there) &&
           disks.scheduler().defends("area-read-ends-at-a-new-copy");
  };
  Area area = Area::of(record);
  const Reading& reading = area.source.emplace(co_await read(disks, std::move(sectors), options));
  for (const auto& [sector, stamp] : named) {
    const std::optional<SectorView> own = reading.as_new_as(sector, stamp);
    area.add(sector, own ? own : reading.newest(sector), stamp);
  }
  for (const SectorNo sector : area.behind) area.complete &= reading.is_exhaustive(sector);
  area.entries.shrink_to_fit();
  sort_by_name(area.entries);
  co_return area;
}

}  // namespace tenure
