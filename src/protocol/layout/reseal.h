#pragma once

#include "protocol/layout/sector.h"

namespace tenure {

// For fuzzers: the same contents with a good checksum, so that they reach the decoders.
inline Buffer reseal(SectorView sector, ClusterId cluster, SectorNo address) {
  ExtentBuilder out(cluster, address);
  return out.begin_sector(stamp_of(sector)).put_bytes(sector.subspan(kFrameBytes)).finish().data;
}

}  // namespace tenure
