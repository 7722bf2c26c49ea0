#pragma once

#include <cstdint>

#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure {

struct Range {
  SectorNo first = 0;
  uint32_t count = 1;

  SectorNo end() const { return first + count; }
  bool contains(SectorNo sector) const { return sector >= first && sector < end(); }
  static Range between(SectorNo first, SectorNo end) {
    return {first, static_cast<uint32_t>(end - first)};
  }
};

// Where everything lies, alike on every disk. Regions that are read together are neighbours:
//
//   header x2 | nonces | doors | notices | marks | records | lease areas
struct Layout {
  static constexpr Range kHeaders{0, 2};
  static constexpr HostId kNoticesPerPage = 28;

  HostId host_ids = 0;
  uint32_t areas = 0;

  SectorNo nonce(HostId id) const { return kHeaders.end() + id - 1; }
  SectorNo door(HostId id) const { return nonce(id) + host_ids; }
  SectorNo notice_page(HostId id) const { return door(host_ids) + 1 + (id - 1) / kNoticesPerPage; }
  SectorNo marks() const { return notice_page(host_ids) + 1; }
  SectorNo record(HostId id) const { return marks() + id; }
  Range area(uint32_t index) const {
    return {table().end() + SectorNo{index} * host_ids, host_ids};
  }

  // The notices and the marks.
  Range board() const { return Range::between(notice_page(1), record(1)); }
  // The board and the records.
  Range table() const { return Range::between(notice_page(1), record(host_ids) + 1); }
  // The doors and the table.
  Range survey() const { return Range::between(door(1), table().end()); }

  SectorNo sectors() const { return area(areas).first; }

  bool operator==(const Layout&) const = default;
};

}  // namespace tenure
