#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure {

// Counts the additions to this disk format that every host must know before any relies on them.
// Each pulse states its host's level, so a cluster can raise its own once all live hosts have it.
inline constexpr uint8_t kFeatureLevel = 0;

struct Range {
  SectorNo first = 0;
  uint32_t count = 1;

  SectorNo end() const { return first + count; }
  bool contains(SectorNo sector) const { return sector >= first && sector < end(); }
  bool overlaps(Range other) const { return first < other.end() && other.first < end(); }
  // Splits off up to `most` sectors from the start.
  Range take(uint32_t most) {
    const Range front{first, std::min(count, most)};
    *this = between(front.end(), end());
    return front;
  }
  bool operator==(const Range&) const = default;
  static Range between(SectorNo first, SectorNo end) {
    return {first, static_cast<uint32_t>(end - first)};
  }
};

// Where everything lies, alike on every disk. Regions that are read together are neighbours:
//
//   signpost | porch | scratch | cordons | header x2 | nonces | doors | notices | marks |
//   records | pulses | pages | areas | bells | wills | margin
struct Layout {
  // A server that is shown the disk by mistake writes its partition table or signature in the
  // first or the last MiB, so hosts read nothing there.
  static constexpr uint32_t kMargin = 2048;
  // Tells other programs, and older versions of this one, whose disk it is.
  static constexpr Range kSignpost{0, 2};
  // Where runs of `format` find out about each other.
  static constexpr Range kPorch{2, 254};
  static constexpr uint32_t kScratchSectors = 4032;
  static constexpr Range kCordons{kPorch.first + kPorch.count + kScratchSectors, 64};
  static constexpr Range kHeaders{kCordons.first + kCordons.count, 2};
  static_assert(kHeaders.first >= kMargin);
  static constexpr size_t kPulseSlots = 6;
  static constexpr HostId kNoticesPerPage = 19;
  static constexpr size_t kRows = 48;
  static constexpr uint16_t kAreaSectors = 1024;
  static constexpr uint32_t kBells = 64;
  static constexpr uint32_t kLeastWillSectors = 32;
  static constexpr uint32_t kMostWillSectors = 1 << 16;

  HostId host_ids = 0;
  uint32_t will_sectors = 0;  // For each ID. It is 0 if an upgrade found no room.

  // Anybody may write here, and nobody reads. It never moves, so such a write may land at any time.
  static constexpr Range scratch() { return {kCordons.first - kScratchSectors, kScratchSectors}; }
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
  // Slot by slot, so that one read takes in the same slot of many IDs.
  SectorNo pulse(HostId id, size_t slot) const { return table().end() + slot * host_ids + id - 1; }
  Range pulses() const { return Range::between(pulse(1, 0), pulse(1, kPulseSlots)); }
  // Row by row, likewise.
  SectorNo page(HostId id, size_t row) const { return pulses().end() + row * host_ids + id - 1; }
  Range pages() const { return Range::between(page(1, 0), page(1, kRows)); }
  SectorNo area(HostId id) const { return pages().end() + SectorNo{id - 1} * kAreaSectors; }
  Range bells() const { return {area(host_ids + 1), kBells}; }

  // The wills, and what goes with them: see lost/will_sectors.h.
  Range estate_bells() const { return {bells().end(), 2}; }
  SectorNo sweep_note() const { return estate_bells().end(); }
  SectorNo estate_visit(HostId id) const { return sweep_note() + id; }
  SectorNo estate_summary(HostId id) const { return estate_visit(host_ids) + id; }
  Range will_heads(HostId id) const { return {estate_summary(host_ids) + 1 + 2 * (id - 1), 2}; }
  Range will(HostId id) const {
    return {will_heads(host_ids).end() + SectorNo{id - 1} * will_sectors, will_sectors};
  }
  Range wills() const {
    return Range::between(bells().end(), will_sectors == 0 ? bells().end() : will(host_ids).end());
  }

  // The notices and the marks.
  Range board() const { return Range::between(notice_page(1), record(1)); }
  // The board and the records.
  Range table() const { return Range::between(notice_page(1), record(host_ids) + 1); }
  // The doors and the table.
  Range survey() const { return Range::between(doors(1).first, table().end()); }

  // From the headers to the pulses. Each of these sectors has a checksum from the start.
  Range front() const { return Range::between(kHeaders.first, pulses().end()); }

  SectorNo sectors() const { return wills().end() + kMargin; }

  bool operator==(const Layout&) const = default;
};

}  // namespace tenure
