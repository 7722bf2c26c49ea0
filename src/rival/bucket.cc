#include "rival/bucket.h"

#include <algorithm>

#include "protocol/layout/filter.h"

namespace tenure::rival {

bool Bucket::open() const {
  return std::any_of(slots.begin() + kExit, slots.end(),
                     [this](const Slot& slot) { return slot.writer == y(); });
}

Range flag_sectors(const Layout& layout) { return {layout.area(1), layout.host_ids}; }

BucketNo bucket_of(const Layout& layout, std::string_view lease) {
  const SectorNo room = layout.sectors() - flag_sectors(layout).end();
  return LeaseKey::of(lease).high % (room / Bucket::kSectors);
}

Range sectors_of(const Layout& layout, BucketNo bucket) {
  return {flag_sectors(layout).end() + SectorNo{bucket} * Bucket::kSectors, Bucket::kSectors};
}

Extent encode_slot(const Cluster& cluster, SectorNo sector, const Slot& slot) {
  return ExtentBuilder(cluster.id, sector)
      .begin_sector({slot.writer.epoch, slot.writer.serial})
      .put(slot.writer.id)
      .put<uint8_t>(slot.taken)
      .put(slot.generation)
      .put_text(slot.lease)
      .finish();
}

std::optional<Slot> decode_slot(const Cluster& cluster, SectorNo sector, SectorView bytes) {
  if (is_blank(bytes)) return Slot{};
  if (!is_intact(bytes, cluster.id, sector)) return std::nullopt;
  FieldReader fields(bytes);
  const Stamp stamp = stamp_of(bytes);
  return Slot{{fields.get<HostId>(), stamp.epoch, stamp.version},
              fields.get<uint8_t>() != 0,
              fields.get<Generation>(),
              std::string(fields.get_text())};
}

}  // namespace tenure::rival
