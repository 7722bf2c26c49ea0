#include "protocol/layout/record.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tenure {

static_assert(4 + 1 + 2 + 4 + 4 * 8 + Record::kStripes + Layout::kRows + sizeof(Filter) + 1 +
                  kMaxHostNameBytes + sizeof(TimerSetting) <=
              kPayloadBytes);

// These are stored beside the count of the area's sectors.
constexpr uint16_t kUnpaged = 1 << 15;
constexpr uint16_t kAreaLags = 1 << 14;
constexpr uint16_t kCountsFewerDisks = 1 << 13;
// Record::ordered is stored in the place of `vouched`, plus one. No deadline is that low.
constexpr Generation kMostOrdered = 1 << 16;

uint32_t Record::stripe_sectors() const {
  return std::bit_ceil((area_sectors + kStripes - 1) / kStripes);
}

Stamp Record::area_stamp(size_t sector) const {
  return {stamp.epoch, stamp.version - stripe_ages[sector / stripe_sectors()]};
}

void encode_record(const Record& record, ExtentBuilder& out) {
  out.begin_sector(record.stamp).put<uint16_t>(std::min<uint32_t>(record.renewal, UINT16_MAX));
  out.put(record.fence.count());
  out.put<uint8_t>((record.left ? 1 : 0) | (record.inherited ? 2 : 0) |
                   (record.misses_a_disk ? 4 : 0) | record.replacements << 3);
  out.put<uint16_t>(record.area_sectors | (record.unpaged ? kUnpaged : 0) |
                    (record.area_lags ? kAreaLags : 0) |
                    (record.counts_fewer_disks ? kCountsFewerDisks : 0))
      .put(record.changes)
      .put(record.floor)
      .put(record.highest)
      .put(record.renewed)
      .put<Generation>(record.ordered ? record.ordered->count() + 1 : record.vouched);
  out.put_bytes(record.stripe_ages).put_bytes(record.page_ages);
  for (const uint64_t word : record.filter.words) out.put(word);
  out.put_text(record.host_name);
  encode_setting(record.setting, out);
}

Record decode_record(SectorView sector) {
  FieldReader fields(sector);
  const auto renewal = fields.get<uint16_t>();
  const Tenths fence = decode_tenths(fields);
  const auto flags = fields.get<uint8_t>();
  const auto area = fields.get<uint16_t>();
  Record record{.stamp = stamp_of(sector),
                .renewal = renewal,
                .left = (flags & 1) != 0,
                .inherited = (flags & 2) != 0,
                .unpaged = (area & kUnpaged) != 0,
                .area_lags = (area & kAreaLags) != 0,
                .misses_a_disk = (flags & 4) != 0,
                .counts_fewer_disks = (area & kCountsFewerDisks) != 0,
                .replacements = static_cast<uint8_t>(flags >> 3),
                .area_sectors = std::min<uint16_t>(area % kCountsFewerDisks, Layout::kAreaSectors),
                .changes = fields.get<uint32_t>(),
                .floor = fields.get<Generation>(),
                .highest = fields.get<Generation>(),
                .renewed = fields.get<Generation>(),
                .fence = fence,
                .vouched = fields.get<Generation>()};
  if (record.vouched != 0 && record.vouched <= kMostOrdered)
    record.ordered = Tenths(std::exchange(record.vouched, 0) - 1);
  // Every ballot decodes most of the table, so the arrays are copied whole.
  const auto get_array = [&fields](auto& array) {
    std::memcpy(array.data(), fields.get_bytes(sizeof array).data(), sizeof array);
  };
  get_array(record.stripe_ages);
  get_array(record.page_ages);
  get_array(record.filter.words);
  for (uint64_t& word : record.filter.words) word = le64toh(word);
  record.host_name = fields.get_text();
  record.setting = decode_setting(fields);
  return record;
}

}  // namespace tenure
