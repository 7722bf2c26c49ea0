#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

inline Range range_of(const Extent& extent) {
  return {extent.first, static_cast<uint32_t>(extent.data->size() / kSectorBytes)};
}

inline Extent part_of(const Extent& extent, Range range) {
  if (range == range_of(extent)) return extent;
  const auto bytes =
      std::span(*extent.data)
          .subspan((range.first - extent.first) * kSectorBytes, range.count * kSectorBytes);
  return {range.first, std::make_shared<const Bytes>(bytes.begin(), bytes.end())};
}

// Ranges of sectors that are read as one, in rising order.
class Ranges {
 public:
  Ranges() = default;
  Ranges(Range range) : ranges_{range} {}
  Ranges(SectorNo sector) : ranges_{{sector}} {}

  // Two that are near become one, as a request costs a disk more than the sectors between them.
  Ranges& add(Range range) {
    constexpr SectorNo kLongestGap = 16;
    const auto first = std::ranges::partition_point(
        ranges_, [&](Range other) { return other.end() + kLongestGap < range.first; });
    auto end = first;
    for (; end != ranges_.end() && end->first <= range.end() + kLongestGap; ++end)
      range = Range::between(std::min(range.first, end->first), std::max(range.end(), end->end()));
    ranges_.insert(ranges_.erase(first, end), range);
    return *this;
  }

  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  size_t size() const { return ranges_.size(); }
  bool contains(SectorNo sector) const {
    return std::ranges::any_of(ranges_, [sector](Range range) { return range.contains(sector); });
  }
  bool covers(Range part) const {
    return std::ranges::any_of(ranges_, [part](Range range) {
      return range.first <= part.first && part.end() <= range.end();
    });
  }
  // Its place among their sectors, if it is one.
  std::optional<size_t> find(SectorNo sector) const {
    size_t count = 0;
    for (const Range range : ranges_) {
      if (range.contains(sector)) return count + (sector - range.first);
      count += range.count;
    }
    return std::nullopt;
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

// The doors and the table.
inline Ranges survey_of(const Layout& layout) {
  return Ranges(layout.open_doors()).add(layout.table());
}

// The same of one group.
inline Ranges survey_of_group(const Layout& layout, uint32_t group) {
  const HostId first = layout.first_in(group);
  const HostId last = std::min(layout.last_in(group), layout.open_ids());
  return Ranges(Range::between(layout.doors(first).first, layout.doors(last).end()))
      .add(layout.notices(first, last))
      .add(Range::between(layout.record(first), layout.record(last) + 1));
}

// The open IDs' part of Layout::front().
inline Ranges open_front_of(const Layout& layout) {
  Ranges ranges = survey_of(layout);
  ranges.add(Range::between(Layout::kHeaders.first, layout.nonce(layout.open_ids()) + 1));
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
    ranges.add({layout.pulse(1, slot), layout.open_ids()});
  return ranges;
}

}  // namespace tenure
