#include "protocol/layout/cell.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr size_t kMostProbes = 8;
// The bits times ln 2. With that many probes in all, the fewest absent keys match.
constexpr size_t kBestProbesInAll = 2573;

static_assert(8 + 1 + NoteBits::kBytes <= kPayloadBytes);

std::array<uint16_t, kMostProbes> bits_of(Slot::Key key) {
  const std::array hashes{scramble(key), scramble(scramble(key))};
  std::array<uint16_t, kMostProbes> bits{};
  for (size_t probe = 0; probe < kMostProbes; ++probe)
    bits[probe] = (hashes[probe / 4] >> (probe % 4 * 16) & 0xffff) * NoteBits::kBits >> 16;
  return bits;
}

uint8_t role_bit(Slot::Key key) { return 1 << key % 4; }

NoteBits decode_bits(FieldReader& fields) {
  NoteBits bits;
  std::ranges::copy(fields.get_bytes(NoteBits::kBytes), bits.bytes.begin());
  return bits;
}

}  // namespace

Note Note::of(Nonce nonce, std::span<const std::optional<Page>> pages) {
  Note note{nonce};
  std::vector<Slot::Key> keys;
  for (const std::optional<Page>& page : pages) {
    if (!page) {
      note.roles = 0xf;
      note.filter.bytes.fill(0xff);
      continue;
    }
    note.floor = std::max(note.floor, page->floor);
    for (const Slot slot : page->slots) keys.push_back(slot.key());
  }
  if (keys.empty()) return note;
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  note.probes =
      std::clamp<size_t>((kBestProbesInAll + keys.size() / 2) / keys.size(), 1, kMostProbes);
  for (const Slot::Key key : keys) {
    note.roles |= role_bit(key);
    const auto bits = bits_of(key);
    for (const uint16_t bit : std::span(bits).first(note.probes)) note.filter.set(bit);
  }
  return note;
}

bool Note::matches(Slot::Key key) const {
  if ((roles & role_bit(key)) == 0) return false;
  const auto bits = bits_of(key);
  return std::ranges::all_of(std::span(bits).first(probes),
                             [this](uint16_t bit) { return filter.has(bit); });
}

void encode_flag(const Flag& flag, ExtentBuilder& out) {
  out.begin_sector({.version = flag.nonce}).put(flag.date);
}

Flag decode_flag(SectorView sector) {
  return {nonce_of(sector), FieldReader(sector).get<Generation>()};
}

// With one less than the probes, a note whose fields are all zero matches nothing.
void encode_note(const Note& note, ExtentBuilder& out) {
  out.begin_sector({.version = note.nonce})
      .put(note.floor)
      .put<uint8_t>(note.roles << 4 | (note.probes - 1));
  out.put_bytes(note.filter.bytes);
}

Note decode_note(SectorView sector) {
  FieldReader fields(sector);
  const auto floor = fields.get<Generation>();
  const auto shape = fields.get<uint8_t>();
  return {.nonce = nonce_of(sector),
          .floor = floor,
          .probes = static_cast<uint8_t>(shape % kMostProbes + 1),
          .roles = static_cast<uint8_t>(shape >> 4),
          .filter = decode_bits(fields)};
}

void encode_table_note(const TableNote& note, ExtentBuilder& out) {
  out.begin_sector({.version = note.nonce}).put_bytes(note.unpaged.bytes);
}

TableNote decode_table_note(SectorView sector) {
  FieldReader fields(sector);
  return {nonce_of(sector), decode_bits(fields)};
}

}  // namespace tenure
