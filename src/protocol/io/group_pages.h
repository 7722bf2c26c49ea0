#pragma once

// The cache rests on pages, so a page that a disk has lost must not pass for one that lacks a name.
// Whoever reads a group's pages therefore reads its records too, which say how new each must be.

#include "protocol/io/reading.h"
#include "protocol/layout/page.h"
#include "protocol/layout/record.h"

namespace tenure {

inline Range records_of_group(const Layout& layout, uint32_t group) {
  return Range::between(layout.record(layout.first_in(group)),
                        layout.record(layout.last_in(group)) + 1);
}

inline Ranges& add_group_pages(Ranges& ranges, const Layout& layout, size_t row, uint32_t group) {
  return ranges.add(records_of_group(layout, group)).add(layout.pages(row, group));
}

// Unset if that disk's copy is bad, or is older than its record there says.
inline std::optional<Page> sound_page(const Scheduler& scheduler, const Layout& layout,
                                      const Reading& pages, const Reading& records, size_t place,
                                      HostId id, size_t row) {
  const SectorNo sector = layout.page(id, row);
  if (!pages.intact(sector)[place]) return std::nullopt;
  const SectorView page = pages.copy(place, sector);
  const SectorNo record = layout.record(id);
  if (records.intact(record)[place] && stamp_of(page) < stamp_of(records.copy(place, record)) &&
      stamp_of(page) < decode_record(records.copy(place, record)).page_stamp(row) &&
      scheduler.defends("a-page-behind-its-record-is-bad"))
    return std::nullopt;
  return decode_page(page);
}

}  // namespace tenure
