#include "protocol/layout/filter.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace tenure {
namespace {

// No filter has these states. They are a place in kDepths, the lowest bit first.
constexpr std::array kDepthBits{0, 5, 11, 14};
constexpr uint64_t kOnlyInAFullFilter = 1 << 15;
// The steps between powers of two are for a host's sessions beside one or two NFS servers, or SMB.
constexpr std::array<size_t, 1 << kDepthBits.size()> kDepths{
    256,  512,   1024,  1280,  1536,  2048,   2560,   4096,
    8192, 10240, 16384, 32768, 65536, 131072, 262144, 1048576};

// In a full filter they are inverted, so that one with every bit set gives no depth.
uint64_t inversion(uint64_t word) { return (word & kOnlyInAFullFilter) != 0 ? ~uint64_t{0} : 0; }

size_t step_in(uint64_t word) {
  word ^= inversion(word);
  size_t step = 0;
  for (size_t i = 0; i < kDepthBits.size(); ++i) step |= (word >> kDepthBits[i] & 1) << i;
  return step;
}

void set_step(uint64_t& word, size_t step) {
  step ^= inversion(word);
  for (size_t i = 0; i < kDepthBits.size(); ++i) {
    word &= ~(uint64_t{1} << kDepthBits[i]);
    word |= (step >> i & 1) << kDepthBits[i];
  }
}

// No lease has an empty name. A full filter that is inherited lacks only the offers.
Filter::Positions claimants_mark(uint64_t word) {
  const bool is_full = (word & kOnlyInAFullFilter) != 0;
  return Filter::positions(LeaseKey::of(""),
                           is_full ? EntryState::kOffered : EntryState::kWatching);
}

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

// The bits of two depths together would say far more than either.
void Filter::operator|=(const Filter& other) {
  const size_t step = std::max(step_in(words[0]), step_in(other.words[0]));
  for (size_t i = 0; i < kWords; ++i) words[i] |= other.words[i];
  set_step(words[0], step);
}

size_t Filter::depth() const {
  const size_t step = step_in(words[0]);
  return step == 0 ? 0 : kDepths[step];
}

void Filter::raise_depth(size_t writes) {
  if (writes <= std::max(depth(), kDepths[0]) || empty()) return;
  set_step(words[0],
           std::lower_bound(kDepths.begin(), kDepths.end() - 1, writes) - kDepths.begin());
}

bool Filter::stems_from_a_claimant() const { return matches(claimants_mark(words[0])); }

void Filter::note_claimant() {
  if (!empty()) add(claimants_mark(words[0]));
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
