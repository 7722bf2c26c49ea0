#pragma once

#include <string>

#include "protocol/layout/sector.h"

namespace tenure {

// What the holder of a host ID says of itself. Nobody else writes it.
struct Record {
  Stamp stamp;
  uint32_t renewal = 0;
  bool left = false;
  std::string host_name;
};

void encode_record(const Record& record, ExtentBuilder& out);
Record decode_record(SectorView sector);

}  // namespace tenure
