#pragma once

#include <string>

#include "protocol/layout/filter.h"
#include "protocol/layout/sector.h"

namespace tenure {

// What the holder of a host ID says of itself and of its area. Nobody else writes it.
struct Record {
  Stamp stamp;
  uint32_t renewal = 0;
  bool left = false;
  // The filter also covers earlier holders of the ID, which some disk has yet to drain.
  bool inherited = false;
  bool misses_a_disk = false;  // The host could not write to some disk then.
  uint8_t replacements = 0;    // Marks::replacements, as far as the host has heard.
  uint16_t area_sectors = 0;
  uint32_t changes = 0;  // Counts changes to the area, so that waiters can ignore renewals.
  Generation floor = 0;  // At least every generation that the ID has held and the filter lacks.
  // At least every generation that the ID has written. Each write raises it.
  Generation highest = 0;
  Generation renewed = 0;  // The generation clock at the renewal.
  Generation vouched = 0;  // The `renewed` of an earlier version, which a majority acknowledged.
  Filter filter;
  std::string host_name;
};

void encode_record(const Record& record, ExtentBuilder& out);
Record decode_record(SectorView sector);

}  // namespace tenure
