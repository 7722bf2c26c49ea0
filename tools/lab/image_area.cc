#include "lab/image_area.h"

#include <cstring>

namespace tenure::lab {
namespace {

constexpr size_t kSealAt = kSectorBytes - sizeof(uint64_t);
constexpr size_t kSerialAt = kSealAt - sizeof(uint64_t);

uint64_t seal_of(const disk::ImageSector& sector) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(sector.data()), kSealAt});
}

}  // namespace

PlacedWrite place_write(disk::ImageSector sector, uint64_t serial) {
  const size_t slot = std::hash<std::string>()(disk::decode_image_sector(sector).value().lease);
  std::memcpy(&sector[kSerialAt], &serial, sizeof serial);
  const uint64_t seal = seal_of(sector);
  std::memcpy(&sector[kSealAt], &seal, sizeof seal);
  return {slot % kImageSlots * kImageSlotBytes, sector};
}

std::vector<disk::ImageTag> ImageWatcher::look(std::span<const uint8_t, kImageAreaBytes> area) {
  std::vector<disk::ImageTag> written;
  for (size_t slot = 0; slot < kImageSlots; ++slot) {
    const uint8_t* const start = &area[slot * kImageSlotBytes];
    uint64_t seal = 0;
    std::memcpy(&seal, start + kSealAt, sizeof seal);
    if (seal == seals_[slot]) continue;
    disk::ImageSector sector;
    std::memcpy(sector.data(), start, sector.size());
    if (seal != seal_of(sector)) continue;
    seals_[slot] = seal;
    written.push_back(disk::decode_image_sector(sector).value());
  }
  return written;
}

}  // namespace tenure::lab
