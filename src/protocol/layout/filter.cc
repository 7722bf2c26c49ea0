#include "protocol/layout/filter.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace tenure {
namespace {

// Among the bits of the states, where no entry has one.
constexpr uint64_t kStemsFromAClaimant = 1 << 15;

}  // namespace

LeaseKey LeaseKey::of(std::string_view lease) {
  const XXH128_hash_t hash = XXH3_128bits(lease.data(), lease.size());
  return {hash.low64, hash.high64};
}

Filter::Positions Filter::positions(const LeaseKey& key, EntryState state) {
  // Every host may share a base image, and then its state bit spares no writer a false match.
  const size_t probes = state == EntryState::kSharing ? 2 * kProbes : kProbes;
  const auto salt = static_cast<uint64_t>(state);
  Positions positions{{static_cast<uint16_t>(salt % kStateBits)}, 1};
  std::array halves{key.low, key.high};
  for (size_t i = 0; i < probes; ++i) {
    uint64_t& half = halves[i / 4 % 2];
    if (i % 4 == 0) half = scramble(half + salt);
    const uint64_t bits = (half >> (16 * (i % 4))) & 0xffff;
    positions.bits[positions.count++] = kStateBits + ((bits * (kBits - kStateBits)) >> 16);
  }
  return positions;
}

Filter Filter::full() {
  Filter filter;
  filter.words.fill(~uint64_t{0});
  filter.words[0] &= ~kStemsFromAClaimant;
  return filter;
}

void Filter::operator|=(const Filter& other) {
  for (size_t i = 0; i < kWords; ++i) words[i] |= other.words[i];
}

bool Filter::stems_from_a_claimant() const { return (words[0] & kStemsFromAClaimant) != 0; }

void Filter::note_claimant() {
  if (!empty()) words[0] |= kStemsFromAClaimant;
}

double Filter::false_match_rate() const {
  int set = 0;
  for (const uint64_t word : words) set += std::popcount(word);
  return std::pow(static_cast<double>(set) / kBits, kProbes);
}

void Filter::add(const Positions& positions) {
  for (const uint16_t bit : positions) words[bit / 64] |= uint64_t{1} << (bit % 64);
}

}  // namespace tenure
