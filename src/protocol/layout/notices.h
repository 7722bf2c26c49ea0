#pragma once

// The board's sectors. Any host may write them, so they hold only facts that stay true: a late
// write can hide a fact for a while, but never state a false one.

#include <array>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

// What is known about one host ID.
struct Notice {
  Epoch retired = 0;  // Whoever held or claimed an epoch up to this one has left or been reset.
  DiskSet drained;    // These disks have passed a drain check since.

  void merge(const Notice& other);
  bool operator==(const Notice&) const = default;
};

using NoticePage = std::array<Notice, Layout::kNoticesPerPage>;

void encode_notices(const NoticePage& page, ExtentBuilder& out);
NoticePage decode_notices(SectorView sector);

}  // namespace tenure
