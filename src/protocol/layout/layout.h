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
//   header x2 | nonces | doors | notices | marks | records | areas | bells
struct Layout {
  static constexpr Range kHeaders{0, 2};
  static constexpr HostId kNoticesPerPage = 28;
  static constexpr uint16_t kAreaSectors = 1024;
  static constexpr uint32_t kBells = 64;

  HostId host_ids = 0;

  SectorNo nonce(HostId id) const { return kHeaders.end() + id - 1; }
  // One for even epochs and one for odd, so that a late write cannot reopen the next epoch's door.
  Range doors(HostId id) const { return {nonce(host_ids) + 1 + 2 * (id - 1), 2}; }
  SectorNo door(HostId id, Epoch epoch) const { return doors(id).first + epoch % 2; }
  SectorNo notice_page(HostId id) const {
    return doors(host_ids).end() + (id - 1) / kNoticesPerPage;
  }
  static size_t place_in_notice_page(HostId id) { return (id - 1) % kNoticesPerPage; }
  SectorNo marks() const { return notice_page(host_ids) + 1; }
  SectorNo record(HostId id) const { return marks() + id; }
  SectorNo area(HostId id) const { return table().end() + SectorNo{id - 1} * kAreaSectors; }
  Range bells() const { return {area(host_ids + 1), kBells}; }

  // The notices and the marks.
  Range board() const { return Range::between(notice_page(1), record(1)); }
  // The board and the records.
  Range table() const { return Range::between(notice_page(1), record(host_ids) + 1); }
  // The doors and the table.
  Range survey() const { return Range::between(doors(1).first, table().end()); }

  SectorNo sectors() const { return bells().end(); }

  bool operator==(const Layout&) const = default;
};

}  // namespace tenure
