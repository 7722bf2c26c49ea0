#pragma once

#include "protocol/io/reading.h"
#include "protocol/layout/filler.h"

namespace tenure {

// The disks on which no host has ever written that sector.
inline DiskSet unused_on(const Reading& reading, SectorNo sector) {
  DiskSet disks = reading.answered();
  for (size_t place = 0; place < kMaxDisks; ++place)
    disks[place] = disks[place] && is_unused(reading.copy(place, sector));
  return disks;
}

}  // namespace tenure
