#include "protocol/layout/sector.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace tenure {
namespace {

constexpr size_t kChecksumBytes = 8;

uint64_t checksum(SectorView sector, ClusterId cluster, SectorNo address) {
  const uint64_t content = XXH3_64bits(&sector[kChecksumBytes], kSectorBytes - kChecksumBytes);
  // Mixing afterwards is faster than a seed, from which XXH3 derives a new secret on each call.
  return content ^ cluster ^ (address * 0x9e3779b97f4a7c15);
}

}  // namespace

bool is_intact(SectorView sector, ClusterId cluster, SectorNo address) {
  return cluster_of(sector, address) == cluster;
}

ClusterId cluster_of(SectorView sector, SectorNo address) {
  return FieldReader(sector, 0).get<uint64_t>() ^ checksum(sector, 0, address);
}

bool is_blank(std::span<const uint8_t> bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::equal(bytes.begin() + 1, bytes.end(), bytes.begin()));
}

Stamp stamp_of(SectorView sector) {
  FieldReader fields(sector, kChecksumBytes);
  return {.epoch = fields.get<Epoch>(), .version = fields.get<uint64_t>()};
}

ExtentBuilder& ExtentBuilder::begin_sector(Stamp stamp) {
  cursor_ = bytes_.size() + kChecksumBytes;
  bytes_.resize(bytes_.size() + kSectorBytes);
  return put(stamp.epoch).put(stamp.version);
}

ExtentBuilder& ExtentBuilder::put_bytes(std::span<const uint8_t> bytes) {
  std::ranges::copy(bytes, bytes_.data() + cursor_);
  cursor_ += bytes.size();
  return *this;
}

ExtentBuilder& ExtentBuilder::put_text(std::string_view text) {
  put<uint8_t>(text.size());
  return put_bytes({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

Extent ExtentBuilder::finish() {
  for (size_t i = 0; i < bytes_.size() / kSectorBytes; ++i) {
    cursor_ = i * kSectorBytes;
    put(checksum(sector_at(bytes_, i), cluster_, first_ + i));
  }
  return {first_, std::make_shared<const Bytes>(std::move(bytes_))};
}

std::string_view FieldReader::get_text() {
  const std::span<const uint8_t> bytes = get_bytes(get<uint8_t>());
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace tenure
