#include "protocol/layout/record.h"

#include <algorithm>

#include "protocol/layout/layout.h"

namespace tenure {

static_assert(4 + 3 + 2 + 4 + 3 * 8 + sizeof(Filter) + 1 + kMaxHostNameBytes <= kPayloadBytes);

void encode_record(const Record& record, ExtentBuilder& out) {
  out.begin_sector(record.stamp).put(record.renewal);
  out.put<uint8_t>(record.left).put<uint8_t>(record.inherited).put<uint8_t>(record.has_taken);
  out.put(record.area_sectors)
      .put(record.changes)
      .put(record.floor)
      .put(record.highest)
      .put(record.renewed);
  for (const uint64_t word : record.filter.words) out.put(word);
  out.put_text(record.host_name);
}

Record decode_record(SectorView sector) {
  FieldReader fields(sector);
  Record record{.stamp = stamp_of(sector),
                .renewal = fields.get<uint32_t>(),
                .left = fields.get<uint8_t>() != 0,
                .inherited = fields.get<uint8_t>() != 0,
                .has_taken = fields.get<uint8_t>() != 0,
                .area_sectors = std::min<uint16_t>(fields.get<uint16_t>(), Layout::kAreaSectors),
                .changes = fields.get<uint32_t>(),
                .floor = fields.get<Generation>(),
                .highest = fields.get<Generation>(),
                .renewed = fields.get<Generation>()};
  for (uint64_t& word : record.filter.words) word = fields.get<uint64_t>();
  record.host_name = fields.get_text();
  return record;
}

}  // namespace tenure
