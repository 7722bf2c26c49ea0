#include "protocol/layout/filter.h"

#include <xxhash.h>

#include <bit>
#include <cmath>

namespace tenure {

LeaseKey LeaseKey::of(std::string_view lease) {
  const XXH128_hash_t hash = XXH3_128bits(lease.data(), lease.size());
  return {hash.low64, hash.high64};
}

Filter::Positions Filter::positions(const LeaseKey& key, EntryState state) {
  const auto salt = static_cast<uint64_t>(state);
  const std::array halves{scramble(key.low + salt), scramble(key.high + salt)};
  Positions positions{static_cast<uint16_t>(static_cast<size_t>(state) % kStateBits)};
  for (size_t i = 0; i + 1 < positions.size(); ++i) {
    const uint64_t bits = (halves[i / 4] >> (16 * (i % 4))) & 0xffff;
    positions[i + 1] = kStateBits + ((bits * (kBits - kStateBits)) >> 16);
  }
  return positions;
}

Filter Filter::full() {
  Filter filter;
  filter.words.fill(~uint64_t{0});
  return filter;
}

double Filter::false_match_rate() const {
  int set = 0;
  for (const uint64_t word : words) set += std::popcount(word);
  return std::pow(static_cast<double>(set) / kBits, Positions().size() - 1);
}

void Filter::add(const Positions& positions) {
  for (const uint16_t bit : positions) words[bit / 64] |= uint64_t{1} << (bit % 64);
}

}  // namespace tenure
