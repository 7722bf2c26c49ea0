#include "disk/medium/image_sector.h"

#include <algorithm>

#include "disk/nbd/big_endian.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kMagic = 0x54454e555245494d;  // "TENUREIM"
constexpr size_t kGenerationAt = 8;
constexpr size_t kLengthAt = 16;
constexpr size_t kNameAt = 17;

}  // namespace

Result<ImageSector> encode_image_sector(std::string_view lease, Generation generation) {
  return check_lease_name(lease).map([&] {
    ImageSector sector{};
    store_big_endian(sector.data(), kMagic, generation, static_cast<uint8_t>(lease.size()));
    std::ranges::copy(lease, &sector[kNameAt]);
    return sector;
  });
}

Result<ImageTag> decode_image_sector(std::span<const uint8_t> sector) {
  if (sector.size() != kSectorBytes || load_big_endian<uint64_t>(sector.data()) != kMagic) {
    return failure("an image write is one tagged sector");
  }
  const auto name = sector.subspan(kNameAt, sector[kLengthAt]);
  ImageTag tag{{name.begin(), name.end()}, load_big_endian<uint64_t>(&sector[kGenerationAt])};
  return check_lease_name(tag.lease).map([&] { return tag; });
}

}  // namespace tenure::disk
