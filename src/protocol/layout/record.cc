#include "protocol/layout/record.h"

namespace tenure {

void encode_record(const Record& record, ExtentBuilder& out) {
  out.begin_sector(record.stamp).put(record.renewal).put<uint8_t>(record.left);
  out.put_text(record.host_name);
}

Record decode_record(SectorView sector) {
  FieldReader fields(sector);
  return {.stamp = stamp_of(sector),
          .renewal = fields.get<uint32_t>(),
          .left = fields.get<uint8_t>() != 0,
          .host_name = std::string(fields.get_text())};
}

}  // namespace tenure
