#include "protocol/roster/filter_index.h"

#include <bit>
#include <span>

namespace tenure {
namespace {

constexpr size_t kTransposeAfter = 64;

// Swaps ever smaller squares across the diagonal.
void transpose_square(std::span<uint64_t, 64> rows) {
  uint64_t mask = 0xffffffff;
  for (size_t width = 32; width > 0; width /= 2, mask ^= mask << width) {
    for (size_t row = 0; row < 64; row = (row + width + 1) & ~width) {
      const uint64_t swapped = ((rows[row] >> width) ^ rows[row + width]) & mask;
      rows[row] ^= swapped << width;
      rows[row + width] ^= swapped;
    }
  }
}

}  // namespace

void FilterIndex::track(HostId id, const Filter& filter) {
  Block& block = blocks_[id / 64];
  block.filters[id % 64] = &filter;
  block.lookups = 0;
  block.by_bit = std::vector<uint64_t>();
}

bool FilterIndex::matches(HostId id, const Filter::Positions& positions) const {
  const Filter* filter = blocks_[id / 64].filters[id % 64];
  return filter != nullptr && filter->matches(positions);
}

std::vector<HostId> FilterIndex::matches(const Filter::Positions& positions) const {
  std::vector<HostId> ids;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    for (uint64_t bits = blocks_[block].match(positions); bits != 0; bits &= bits - 1) {
      ids.push_back(64 * block + std::countr_zero(bits));
    }
  }
  return ids;
}

void FilterIndex::shrink() const {
  for (Block& block : blocks_) block = {block.filters};
}

uint64_t FilterIndex::Block::match(const Filter::Positions& positions) {
  uint64_t bits = 0;
  if (++lookups < kTransposeAfter) {
    for (size_t i = 0; i < filters.size(); ++i) {
      if (filters[i] != nullptr && filters[i]->matches(positions)) bits |= uint64_t{1} << i;
    }
    return bits;
  }
  if (lookups == kTransposeAfter) transpose();
  bits = ~bits;
  for (const uint16_t bit : positions) bits &= by_bit[bit];
  return bits;
}

void FilterIndex::Block::transpose() {
  by_bit.resize(Filter::kBits);
  for (size_t word = 0; word < Filter::kWords; ++word) {
    const std::span<uint64_t, 64> square(&by_bit[64 * word], 64);
    for (size_t i = 0; i < 64; ++i) square[i] = filters[i] != nullptr ? filters[i]->words[word] : 0;
    transpose_square(square);
  }
}

}  // namespace tenure
