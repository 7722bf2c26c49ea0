#include "protocol/hosts/filter_index.h"

#include <bit>

namespace tenure {

void FilterIndex::replace(HostId id, const Filter& before, const Filter& after) {
  for (size_t word = 0; word < Filter::kWords; ++word) {
    for (uint64_t diff = before.words[word] ^ after.words[word]; diff != 0; diff &= diff - 1) {
      const size_t bit = 64 * word + std::countr_zero(diff);
      rows_[bit * row_words_ + id / 64] ^= uint64_t{1} << (id % 64);
    }
  }
}

std::vector<HostId> FilterIndex::matches(const Filter::Positions& positions) const {
  std::vector<HostId> ids;
  for (size_t word = 0; word < row_words_; ++word) {
    for (uint64_t bits = column_block(word, positions); bits != 0; bits &= bits - 1) {
      ids.push_back(64 * word + std::countr_zero(bits));
    }
  }
  return ids;
}

uint64_t FilterIndex::column_block(size_t word, const Filter::Positions& positions) const {
  uint64_t bits = ~uint64_t{0};
  for (const uint16_t bit : positions) bits &= rows_[bit * row_words_ + word];
  return bits;
}

}  // namespace tenure
