#pragma once

#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/types.h"

namespace tenure {

// Every host's filter, stored by bit instead of by host, so that one test covers 64 hosts.
class FilterIndex {
 public:
  explicit FilterIndex(HostId ids) : row_words_(ids / 64 + 1), rows_(Filter::kBits * row_words_) {}

  void replace(HostId id, const Filter& before, const Filter& after);

  bool matches(HostId id, const Filter::Positions& positions) const {
    return ((column_block(id / 64, positions) >> (id % 64)) & 1) != 0;
  }
  // In rising order.
  std::vector<HostId> matches(const Filter::Positions& positions) const;

 private:
  uint64_t column_block(size_t word, const Filter::Positions& positions) const;

  size_t row_words_;
  std::vector<uint64_t> rows_;
};

}  // namespace tenure
