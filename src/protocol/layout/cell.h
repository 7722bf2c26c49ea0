#pragma once

// The *cache* spares a ballot from reading a sector of every host: see journal/flags-and-notes.md.
//
// Each group of IDs has a *cell* in each row: a flag, and a note that sums up the group's pages.
// The table has one more, for the records. A note is *fresh* while its flag has the same nonce.
// Anybody may write these sectors, and a late write can only make a note stale.

#include <array>
#include <optional>
#include <span>

#include "protocol/layout/page.h"

namespace tenure {

// Random, and never 0, which is what a new disk has.
using Nonce = uint64_t;

// A call for a sweep, and its reply, look the same.
struct Flag {
  Nonce nonce = 0;
  Generation date = 0;  // By its writer's generation clock. It is only a hint.
};

class NoteBits {
 public:
  static constexpr size_t kBytes = 464;
  static constexpr size_t kBits = 8 * kBytes;

  bool has(size_t bit) const { return (bytes[bit / 8] >> (bit % 8) & 1) != 0; }
  void set(size_t bit) { bytes[bit / 8] |= 1 << (bit % 8); }

  std::array<uint8_t, kBytes> bytes{};
};

// A Bloom filter of the keys in one group's pages of one row.
struct Note {
  // A page that is unset was bad. It may have any key.
  static Note of(Nonce nonce, std::span<const std::optional<Page>> pages);

  bool matches(Slot::Key key) const;

  Nonce nonce = 0;
  Generation floor = 0;  // The highest of those pages'.
  uint8_t probes = 1;
  // A bit for each role that occurs at all. That spares a crowded note most of its false matches.
  uint8_t roles = 0;
  NoteBits filter;
};

// Lists the IDs whose records say `unpaged`. In a very large cluster, several IDs share each bit.
struct TableNote {
  void list(HostId id) { unpaged.set((id - 1) % NoteBits::kBits); }
  bool lists(HostId id) const { return unpaged.has((id - 1) % NoteBits::kBits); }

  Nonce nonce = 0;
  NoteBits unpaged;
};

// Of any of these sectors, without decoding the rest.
inline Nonce nonce_of(SectorView sector) { return stamp_of(sector).version; }

void encode_flag(const Flag& flag, ExtentBuilder& out);
Flag decode_flag(SectorView sector);

void encode_note(const Note& note, ExtentBuilder& out);
Note decode_note(SectorView sector);

void encode_table_note(const TableNote& note, ExtentBuilder& out);
TableNote decode_table_note(SectorView sector);

// Hosts write no other value, so no late write closes a gate.
inline constexpr Stamp kOpenGate{.version = 1};
inline void encode_open_gate(ExtentBuilder& out) { out.begin_sector(kOpenGate); }
inline bool is_open_gate(SectorView sector) { return stamp_of(sector).version != 0; }

}  // namespace tenure
