#pragma once

// A host with many leases fills its record's filter, which then matches most names. So it also
// keeps an index of its area, in one *page* for each row. A name's hash chooses its row, and a
// row's pages lie side by side, so one read shows which of those hosts have the name.

#include <bitset>
#include <span>
#include <vector>

#include "protocol/layout/entry.h"

namespace tenure {

using Rows = std::bitset<Layout::kRows>;

inline size_t row_of(const LeaseKey& key) { return key.low % Layout::kRows; }

// Stands for one entry: 20 bits of its name's hash, its role, and its sector in the area.
struct Slot {
  // The entries that most ballots can pass without reading them have roles of their own.
  enum class Role : uint8_t { kAny = 0, kReader = 1, kInLine = 2, kWatcher = 3 };
  // A fingerprint with a role, which is what a note sums up.
  using Key = uint32_t;

  static Slot of(const Entry& entry, const LeaseKey& key, size_t sector);
  static Key key_of(const LeaseKey& key, Role role);

  Key key() const { return bits >> 10; }
  uint32_t fingerprint() const { return bits >> 12; }
  Role role() const { return static_cast<Role>(bits >> 10 & 3); }
  uint16_t sector() const { return bits % Layout::kAreaSectors; }
  // Whether its entry may put the name in a filter in that state.
  bool may_show(EntryState state) const;

  auto operator<=>(const Slot&) const = default;

  uint32_t bits = 0;
};

struct Page {
  static constexpr size_t kMostSlots = (kPayloadBytes - 8 - 1) / sizeof(Slot);

  // Those that may stand for the name's entries.
  std::span<const Slot> slots_of(const LeaseKey& key) const;
  bool may_show(const LeaseKey& key, EntryState state) const;

  Stamp stamp;
  Generation floor = 0;     // That of the record with the same stamp.
  std::vector<Slot> slots;  // In rising order, one for each entry of the row.
};

void encode_page(const Page& page, ExtentBuilder& out);
Page decode_page(SectorView sector);

}  // namespace tenure
