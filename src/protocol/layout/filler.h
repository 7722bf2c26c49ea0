#pragma once

// A thin pool gives a block its space when it is first written, and a full one fails that write.
// So every sector that hosts may write is written beforehand, and not with zeros, for which some
// arrays allocate nothing.

#include <vector>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

inline constexpr uint8_t kFiller = 0x7e;

// All that hosts write outside Layout::front(), a MiB at a time. Pages, cells and calls get a
// checksum, with all their fields zero. The rest is filler. IDs that are not open get none: see
// fill_spare_id.
std::vector<Extent> encode_filler(ClusterId cluster, const Layout& layout);
std::vector<Extent> encode_filler(Range range);
// That leaves out the cordons, which a maintenance keeps.
Extent encode_no_cordons();

bool is_filler(std::span<const uint8_t> bytes);
// Whether no host has written it.
inline bool is_unused(SectorView sector) { return is_blank(sector) || is_filler(sector); }

}  // namespace tenure
