#pragma once

#include <optional>
#include <vector>

#include "protocol/io/quorum_read.h"
#include "protocol/layout/entry.h"
#include "protocol/layout/record.h"

namespace tenure {

// Another host's entries, as read from its area or a part of it.
struct Area {
  // It has no entries yet.
  static Area of(const Record& record);
  // Takes in the newest copy of a sector, for which the record names the stamp `named`.
  void add(SectorNo sector, std::optional<SectorView> copy, Stamp named);

  const Entry* find(std::string_view lease) const;

  Stamp as_of;                   // The record that it was read for.
  uint32_t changes = 0;          // Of that record.
  Stamp newest;                  // Of that record, and of any sector or page that was read.
  bool complete = false;         // No durable entry that the record covers is missing.
  bool up_to_date = true;        // No sector is older than the record says.
  std::vector<SectorNo> behind;  // Those that are.
  Generation floor = 0;
  std::optional<Filter> lags_behind;  // That record's, if it says `area_lags`.
  std::vector<Entry> entries;         // See sort_by_name.
  std::optional<Reading> source;      // The entries' names point into it.
};

// Reads those sectors of the ID's area, from as few disks as will show what `record` names.
Task<Area> read_area(Disks& disks, HostId id, Record record, Ranges sectors);
// The same in one try.
Task<Area> read_area(Disks& disks, HostId id, Record record, Ranges sectors, From from);

}  // namespace tenure
