#include "protocol/layout/filler.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr uint32_t kSectorsAtOnce = 2048;
static_assert(kSectorsAtOnce <= Layout::kScratchSectors);
// A cluster has at least two IDs.
static_assert(kSectorsAtOnce <= 2 * Layout::kAreaSectors);

}  // namespace

std::vector<Extent> encode_filler(const Layout& layout) {
  const auto filler = std::make_shared<const Bytes>(kSectorsAtOnce * kSectorBytes, kFiller);
  std::vector<Extent> extents;
  for (const Range range :
       {Layout::scratch(), Range::between(layout.front().end(), layout.wills().end())}) {
    // The last one overlaps the one before.
    for (SectorNo first = range.first; first < range.end(); first += kSectorsAtOnce)
      extents.push_back({std::min(first, range.end() - kSectorsAtOnce), filler});
  }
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
