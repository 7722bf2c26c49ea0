#include "protocol/layout/filter.h"

#include <xxhash.h>

#include <bit>
#include <cmath>

namespace tenure {
namespace {

// No filter has these states. They say how often kUsualDepth is doubled, the lowest bit first.
constexpr std::array kDepthBits{0, 5, 11, 14};
constexpr uint64_t kOnlyInAFullFilter = 1 << 15;
constexpr size_t kUsualDepth = 256;
constexpr size_t kMostDoublings = 12;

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
  return filter;
}

size_t Filter::depth() const {
  size_t doublings = 0;
  for (size_t i = 0; i < kDepthBits.size(); ++i) doublings |= (words[0] >> kDepthBits[i] & 1) << i;
  if (doublings == 0 || (words[0] & kOnlyInAFullFilter) != 0) return 0;
  return kUsualDepth << std::min(doublings, kMostDoublings);
}

void Filter::raise_depth(size_t writes) {
  if (writes <= std::max(depth(), kUsualDepth) || empty() || (words[0] & kOnlyInAFullFilter) != 0)
    return;
  const size_t doublings =
      std::min<size_t>(std::bit_width((writes - 1) / kUsualDepth), kMostDoublings);
  for (size_t i = 0; i < kDepthBits.size(); ++i) {
    words[0] &= ~(uint64_t{1} << kDepthBits[i]);
    words[0] |= (doublings >> i & 1) << kDepthBits[i];
  }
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
