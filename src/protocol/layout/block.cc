#include "protocol/layout/block.h"

#include <xxhash.h>

namespace tenure {

LeaseKey LeaseKey::of(std::string_view lease) {
  const XXH128_hash_t hash = XXH3_128bits(lease.data(), lease.size());
  return {hash.low64, hash.high64};
}

void encode_block(const Block& block, Stamp stamp, ExtentBuilder& out) {
  out.begin_sector(stamp).put(block.generation).put(block.promised).put(block.accepted);
  out.put(block.value.lease.low).put(block.value.lease.high);
  out.put(block.value.id).put(block.value.epoch);
  out.put<uint8_t>(block.decided).put<uint8_t>(block.closed);
}

Block decode_block(SectorView sector) {
  FieldReader fields(sector);
  return {.generation = fields.get<Generation>(),
          .promised = fields.get<uint64_t>(),
          .accepted = fields.get<uint64_t>(),
          .value = {{fields.get<uint64_t>(), fields.get<uint64_t>()},
                    fields.get<HostId>(),
                    fields.get<Epoch>()},
          .decided = fields.get<uint8_t>() != 0,
          .closed = fields.get<uint8_t>() != 0};
}

}  // namespace tenure
