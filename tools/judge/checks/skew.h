#pragma once

#include <algorithm>
#include <vector>

#include "judge/files/history.h"

namespace tenure::judge {

// How far times that were taken on different machines may be out of place. It is zero for a
// history from one machine.
class Skew {
 public:
  explicit Skew(const History& history) : records_(history.skews) {
    std::ranges::sort(records_, {}, &SkewRecord::t);
  }

  // The largest bound of the record in force at `t` and its neighbours, since `t` is unsure too.
  Duration at(Duration t) const {
    const auto next = std::ranges::upper_bound(records_, t, {}, &SkewRecord::t) - records_.begin();
    Duration bound{};
    for (auto i = std::max(next - 2, ptrdiff_t{0}); i <= next && i < std::ssize(records_); ++i) {
      bound = std::max(bound, records_[i].bound);
    }
    return bound;
  }

 private:
  std::vector<SkewRecord> records_;
};

}  // namespace tenure::judge
