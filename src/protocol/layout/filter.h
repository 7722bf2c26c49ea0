#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace tenure {

// What a host has to do with a lease.
enum class EntryState : uint8_t {
  kClaiming = 1,
  kHeld = 2,
  kWaiting = 3,
  kOffered = 4,  // Held, for whoever presents its generation.
  kClosing = 5,  // An offer that can no longer be presented, and still keeps everybody out.
  kSpent = 6,    // Only `taken` counts.

  kClaimingShare = 7,
  kSharing = 8,
  kAwaitingShare = 9,
  kOfferingShare = 10,

  kValue = 11,     // A second entry for the lease, with its holder's value.
  kWatching = 12,  // Only ever in a filter.

  // It won, and withdrew because an earlier holder's writes are slow to end. It keeps nobody out.
  kAwaitingDrain = 13,
  // 15 is taken: only a full filter has its bit.
};

// A host that holds a lease alone, or offers it, shows it in one of these.
inline constexpr std::array kExclusiveStates{EntryState::kHeld, EntryState::kClaiming};

// A hash of a lease's name. Names that share one only cost each other an extra read.
struct LeaseKey {
  uint64_t low = 0;
  uint64_t high = 0;

  static LeaseKey of(std::string_view lease);
  bool operator==(const LeaseKey&) const = default;
};

// A Bloom filter over a host's entries, each hashed together with its state.
struct Filter {
  static constexpr size_t kWords = 36;
  static constexpr size_t kBits = 64 * kWords;
  // The first few bits say which states occur at all, which spares most hosts most false matches.
  static constexpr size_t kStateBits = 16;
  static constexpr size_t kProbes = 8;

  // A state's bit, and then the probes.
  struct Positions {
    std::array<uint16_t, 1 + 2 * kProbes> bits{};
    uint16_t count = 0;

    const uint16_t* begin() const { return bits.data(); }
    const uint16_t* end() const { return bits.data() + count; }
  };

  static Positions positions(const LeaseKey& key, EntryState state);
  static Filter full();

  void add(const Positions& positions);
  void operator|=(const Filter& other);
  bool matches(const Positions& positions) const {
    return std::ranges::all_of(
        positions, [this](uint16_t bit) { return (words[bit / 64] >> (bit % 64)) & 1; });
  }
  // Whether any entry may be in that state.
  bool may_have(EntryState state) const { return (words[0] >> static_cast<size_t>(state)) & 1; }
  void rule_out(EntryState state) { words[0] &= ~(uint64_t{1} << static_cast<size_t>(state)); }
  // Whether it may be inherited from a blind claimant, for whom the board's drains may be a
  // stray's.
  bool stems_from_a_claimant() const;
  void note_claimant();
  // The share of absent entries that match.
  double false_match_rate() const;
  bool empty() const { return words == decltype(words){}; }

  std::array<uint64_t, kWords> words{};
};

// Spreads the bits of a number over the whole result.
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace tenure
