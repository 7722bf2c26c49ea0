#pragma once

#include <algorithm>
#include <vector>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

inline Range range_of(const Extent& extent) {
  return {extent.first, static_cast<uint32_t>(extent.data->size() / kSectorBytes)};
}

// Ranges of sectors that are read as one, in rising order.
class Ranges {
 public:
  Ranges() = default;
  Ranges(Range range) : ranges_{range} {}
  Ranges(SectorNo sector) : ranges_{{sector}} {}

  // It must not begin before the last one. Two that are near become one, as a request costs a disk
  // more than the sectors between them.
  Ranges& add(Range range) {
    constexpr SectorNo kLongestGap = 16;
    if (ranges_.empty() || range.first > ranges_.back().end() + kLongestGap) {
      ranges_.push_back(range);
    } else if (range.end() > ranges_.back().end()) {
      ranges_.back() = Range::between(ranges_.back().first, range.end());
    }
    return *this;
  }

  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  size_t size() const { return ranges_.size(); }
  bool contains(SectorNo sector) const {
    return std::ranges::any_of(ranges_, [sector](Range range) { return range.contains(sector); });
  }
  // How many of their sectors lie before that one.
  size_t before(SectorNo sector) const {
    size_t count = 0;
    for (const Range range : ranges_) {
      if (sector < range.end()) return count + (sector - range.first);
      count += range.count;
    }
    return count;
  }
  uint32_t sectors() const { return before(std::numeric_limits<SectorNo>::max()); }

 private:
  std::vector<Range> ranges_;
};

}  // namespace tenure
