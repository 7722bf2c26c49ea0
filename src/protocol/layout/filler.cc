#include "protocol/layout/filler.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr uint32_t kSectorsAtOnce = 2048;

}  // namespace

std::vector<Extent> encode_filler(Range range) {
  std::vector<Extent> extents;
  for (Buffer filler; range.count > 0;) {
    const Range part = range.take(kSectorsAtOnce);
    if (!filler || part.count < kSectorsAtOnce)
      filler = std::make_shared<const Bytes>(part.count * kSectorBytes, kFiller);
    extents.push_back({part.first, filler});
  }
  return extents;
}

std::vector<Extent> encode_filler(ClusterId cluster, const Layout& layout) {
  std::vector<Extent> extents =
      encode_filler(Range::between(Layout::scratch().first, Layout::kAddresses.end()));
  const auto fill = [&](SectorNo first, SectorNo end) {
    std::ranges::copy(encode_filler(Range::between(first, end)), std::back_inserter(extents));
  };
  for (Range rest = Range::between(layout.front().end(), layout.area(1)); rest.count > 0;) {
    ExtentBuilder out(cluster, rest.first);
    for (uint32_t left = rest.take(kSectorsAtOnce).count; left > 0; --left) out.begin_sector();
    extents.push_back(out.finish());
  }
  SectorNo next = layout.area(1);
  const auto last_open = layout.spaces_of(layout.open_ids());
  for (size_t kind = 0; layout.open_ids() < layout.host_ids && kind < last_open.size(); ++kind) {
    if (last_open[kind].count == 0) continue;
    fill(next, last_open[kind].end());
    next = layout.spaces_of(layout.host_ids)[kind].end();
  }
  fill(next, layout.events().end());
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
