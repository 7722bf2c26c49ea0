#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure {

// Counts the additions to this disk format that every host must know before any relies on them.
// Each pulse states its host's level, so a cluster can raise its own once all live hosts have it.
// From level 1, a host with no running peer waits a fence time: see trust/head_start.h.
// From level 2, no host's fence time is over Cluster::fence_limit.
inline constexpr uint8_t kFeatureLevel = 2;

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

// The shape of the cache: see cell.h. Only tests choose another, so that a few hosts use all of it.
struct Grouping {
  uint16_t group_size = 64;
  uint16_t gate_span = 1024;  // The most IDs for each gate. It is a whole number of groups.
  // While no more IDs than this are open, a ballot does better to read the table.
  uint16_t cache_above = 1280;

  bool is_sound() const {
    return group_size >= 1 && group_size <= Grouping().group_size && gate_span >= group_size &&
           gate_span % group_size == 0;
  }
  bool operator==(const Grouping&) const = default;
};

// Where everything lies, alike on every disk. Regions that are read together are neighbours:
//
//   signpost | porch | scratch | addresses | cordons | header x2 | nonces | doors | notices |
//   marks | head | records | pulses | pages | cells | calls | areas | bells | wills | events |
//   margin
struct Layout {
  // A server that is shown the disk by mistake writes its partition table or signature in the
  // first or the last MiB, so hosts read nothing there.
  static constexpr uint32_t kMargin = 2048;
  // Tells other programs, and older versions of this one, whose disk it is.
  static constexpr Range kSignpost{0, 2};
  // Where runs of `format` find out about each other.
  static constexpr Range kPorch{2, 254};
  static constexpr uint32_t kScratchSectors = 4024;
  // See address_book.h. Release 0.4.1 uses these as scratch.
  static constexpr Range kAddresses{kPorch.first + kPorch.count + kScratchSectors, 8};
  static constexpr Range kCordons{kAddresses.first + kAddresses.count, 64};
  static constexpr Range kHeaders{kCordons.first + kCordons.count, 2};
  static_assert(kHeaders.first >= kMargin);
  static constexpr size_t kPulseSlots = 6;
  static constexpr HostId kNoticesPerPage = 19;
  static constexpr size_t kRows = 48;
  static constexpr uint32_t kGates = 8;
  static constexpr uint16_t kAreaSectors = 1024;
  static constexpr uint32_t kBells = 64;
  static constexpr uint32_t kLeastWillSectors = 32;
  static constexpr uint32_t kMostWillSectors = 1 << 16;
  static constexpr uint32_t kMostEventPages = 256;

  HostId host_ids = 0;
  uint32_t will_sectors = 0;  // For each ID. It is 0 if an upgrade found no room.
  HostId gated_ids = 0;       // The last ones. Nobody reads them until their gate is open.
  Grouping grouping;
  // Of the gated IDs, those whose gates have been seen open. It is not in the header.
  HostId opened_ids = 0;

  HostId ungated_ids() const { return host_ids - gated_ids; }
  HostId open_ids() const { return ungated_ids() + opened_ids; }
  bool has_gate(HostId id) const { return id > ungated_ids(); }
  // Whether hosts write flags and notes. If not, every record says `unpaged`.
  bool has_cache() const { return ungated_ids() > grouping.cache_above; }

  // Groups and gates are numbered from 0. The last gate is for all the IDs that are left.
  uint32_t groups() const { return (host_ids + grouping.group_size - 1) / grouping.group_size; }
  uint32_t group_of(HostId id) const { return (id - 1) / grouping.group_size; }
  HostId first_in(uint32_t group) const { return group * grouping.group_size + 1; }
  HostId last_in(uint32_t group) const { return std::min(first_in(group + 1) - 1, host_ids); }
  // Each of the first gates only doubles the IDs, so that a small cluster stays cheap.
  HostId last_behind(uint32_t gate) const {
    const HostId last = std::min((gate + 1) * grouping.gate_span, 2U * grouping.group_size << gate);
    return gate + 1 < kGates ? std::min(last, host_ids) : host_ids;
  }
  uint32_t gate_of(HostId id) const {
    uint32_t gate = 0;
    while (gate + 1 < kGates && last_behind(gate) < id) ++gate;
    return gate;
  }
  // Gates open in order, so that also opens those before it.
  void open(uint32_t gate) { opened_ids = std::max(last_behind(gate), open_ids()) - ungated_ids(); }

  Layout without_wills() const { return {host_ids, 0, gated_ids, grouping, opened_ids}; }

  // Anybody may write here, and nobody reads. It never moves, so such a write may land at any time.
  static constexpr Range scratch() { return {kAddresses.first - kScratchSectors, kScratchSectors}; }
  SectorNo nonce(HostId id) const { return kHeaders.end() + id - 1; }
  // One for even epochs and one for odd, so that a late write cannot reopen the next epoch's door.
  Range doors(HostId id) const { return {nonce(host_ids) + 1 + 2 * (id - 1), 2}; }
  SectorNo door(HostId id, Epoch epoch) const { return doors(id).first + epoch % 2; }
  // They run backwards, so that those of the open IDs lie next to the marks.
  SectorNo notice_page(HostId id) const { return marks() - 1 - (id - 1) / kNoticesPerPage; }
  Range notices(HostId first, HostId last) const {
    return Range::between(notice_page(last), notice_page(first) + 1);
  }
  static size_t place_in_notice_page(HostId id) { return (id - 1) % kNoticesPerPage; }
  SectorNo marks() const { return doors(host_ids).end() + (host_ids - 1) / kNoticesPerPage + 1; }
  // The table's cell, and the gates.
  Range head() const { return {marks() + 1, 2 + kGates}; }
  SectorNo table_note() const { return head().first; }
  SectorNo table_flag() const { return head().first + 1; }
  SectorNo gate(uint32_t number) const { return head().first + 2 + number; }
  Range open_gates() const {
    if (opened_ids == 0) return {gate(0), 0};
    return Range::between(gate(gate_of(ungated_ids() + 1)), gate(gate_of(open_ids())) + 1);
  }
  SectorNo record(HostId id) const { return head().end() + id - 1; }
  // Slot by slot, so that one read takes in the same slot of many IDs.
  SectorNo pulse(HostId id, size_t slot) const {
    return record(host_ids + 1) + slot * host_ids + id - 1;
  }
  Range pulses() const { return Range::between(pulse(1, 0), pulse(1, kPulseSlots)); }
  // Row by row, likewise.
  SectorNo page(HostId id, size_t row) const { return pulses().end() + row * host_ids + id - 1; }
  Range pages() const { return Range::between(page(1, 0), page(1, kRows)); }
  Range pages(size_t row, uint32_t group) const {
    return Range::between(page(first_in(group), row), page(last_in(group), row) + 1);
  }
  // A row's notes run backwards, up to its flags. So the first groups' cells are one range.
  SectorNo flag(size_t row, uint32_t group) const {
    return pages().end() + (2 * row + 1) * groups() + group;
  }
  SectorNo note(size_t row, uint32_t group) const { return flag(row, 0) - 1 - group; }
  Range cells() const { return {pages().end(), static_cast<uint32_t>(2 * kRows * groups())}; }
  SectorNo call(uint32_t group) const { return cells().end() + 2 * group; }
  SectorNo reply(uint32_t group) const { return call(group) + 1; }
  Range calls() const { return {call(0), 2 * groups()}; }
  SectorNo area(HostId id) const { return calls().end() + SectorNo{id - 1} * kAreaSectors; }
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

  // Each ID's log of events, and as ID 0 that of maintenance: see events/event_page.h. They are
  // kept, moved and done without as the wills are.
  SectorNo event_head(HostId id) const { return wills().end() + id; }
  Range event_ring(HostId id) const {
    const uint32_t pages = std::min(will_sectors / 16, kMostEventPages);
    return {event_head(host_ids + 1) + SectorNo{id} * pages, pages};
  }
  Range events() const {
    return Range::between(wills().end(),
                          (will_sectors == 0 ? wills() : event_ring(host_ids)).end());
  }

  // These three are of the open IDs only, and grow as gates open.
  Range open_doors() const { return Range::between(doors(1).first, doors(open_ids()).end()); }
  // The notices, the marks, and the gates if any IDs have one.
  Range board() const {
    return Range::between(notice_page(open_ids()), gated_ids > 0 ? head().end() : head().first);
  }
  // The board, the head and the records.
  Range table() const { return Range::between(notice_page(open_ids()), record(open_ids()) + 1); }

  Range marks_and_head() const { return Range::between(marks(), head().end()); }
  // The large regions that an ID has to itself, in order. Those of the next ID follow each.
  std::array<Range, 3> spaces_of(HostId id) const {
    return {{{area(id), kAreaSectors}, will(id), event_ring(id)}};
  }

  // Anybody writes these, and a late write does no harm.
  bool is_cache(SectorNo sector) const {
    return head().contains(sector) || cells().contains(sector) || calls().contains(sector);
  }

  // From the headers to the pulses. Each of these sectors has a checksum from the start.
  Range front() const { return Range::between(kHeaders.first, pulses().end()); }

  SectorNo sectors() const { return events().end() + kMargin; }

  bool operator==(const Layout& other) const {
    return host_ids == other.host_ids && will_sectors == other.will_sectors &&
           gated_ids == other.gated_ids && grouping == other.grouping;
  }
};

}  // namespace tenure
