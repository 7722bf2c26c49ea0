#pragma once

#include <memory>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/types.h"

namespace tenure {

// Finds the hosts whose filters match.
//
// A lone lookup tests each filter. Where many follow, a block of 64 filters is transposed, so that
// one test covers them all. That costs as much as some dozens of lookups, so it is done lazily.
class FilterIndex {
 public:
  explicit FilterIndex(HostId ids) : blocks_(ids / 64 + 1) {}

  // Call it whenever the filter changes. It must stay where it is.
  void track(HostId id, const Filter& filter);

  bool matches(HostId id, const Filter::Positions& positions) const;
  // In rising order.
  std::vector<HostId> matches(const Filter::Positions& positions) const;
  // Frees the transposed copies, which are as large as the filters.
  void shrink() const;

 private:
  struct Block {
    std::array<const Filter*, 64> filters{};
    size_t lookups = 0;  // Since a filter changed.
    std::vector<uint64_t> by_bit;

    uint64_t match(const Filter::Positions& positions);
    void transpose();
  };

  mutable std::vector<Block> blocks_;
};

}  // namespace tenure
