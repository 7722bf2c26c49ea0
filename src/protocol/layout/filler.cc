#include "protocol/layout/filler.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr uint32_t kSectorsAtOnce = 2048;
static_assert(kSectorsAtOnce <= Layout::kScratchSectors);
// A cluster has at least two IDs.
static_assert(kSectorsAtOnce <= 2 * Layout::kAreaSectors);

}  // namespace

std::vector<Extent> encode_filler(ClusterId cluster, const Layout& layout) {
  const auto filler = std::make_shared<const Bytes>(kSectorsAtOnce * kSectorBytes, kFiller);
  std::vector<Extent> extents;
  const auto fill = [&](Range range) {
    // The last one overlaps the one before.
    for (SectorNo first = range.first; first < range.end(); first += kSectorsAtOnce)
      extents.push_back({std::min(first, range.end() - kSectorsAtOnce), filler});
  };
  fill(Layout::scratch());
  for (Range rest = Range::between(layout.front().end(), layout.area(1)); rest.count > 0;) {
    ExtentBuilder out(cluster, rest.first);
    for (uint32_t left = rest.take(kSectorsAtOnce).count; left > 0; --left) out.begin_sector();
    extents.push_back(out.finish());
  }
  fill(Range::between(layout.area(1), layout.events().end()));
  return extents;
}

Extent encode_no_cordons() {
  return {Layout::kCordons.first,
          std::make_shared<const Bytes>(Layout::kCordons.count * kSectorBytes, kFiller)};
}

bool is_filler(std::span<const uint8_t> bytes) {
  return bytes[0] == kFiller && std::equal(bytes.begin() + 1, bytes.end(), bytes.begin());
}

}  // namespace tenure
