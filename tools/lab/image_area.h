#pragma once

// A stock disk records nothing, so its images lie after the lock space, where the lab can watch
// them change. Each lease has a slot, and a write to it is one sealed sector.

#include <vector>

#include "disk/medium/image_sector.h"

namespace tenure::lab {

inline constexpr size_t kImageSlots = 4096;
inline constexpr size_t kImageSlotBytes = 4096;
inline constexpr size_t kImageAreaBytes = kImageSlots * kImageSlotBytes;

struct PlacedWrite {
  size_t offset = 0;  // In the area. Leases may share a slot.
  disk::ImageSector sector{};
};

// Writes with different serial numbers differ.
PlacedWrite place_write(disk::ImageSector sector, uint64_t serial);

// Sees the writes that last until its next look.
class ImageWatcher {
 public:
  // The slots that have changed since the last call. One that is half written waits for the next.
  std::vector<disk::ImageTag> look(std::span<const uint8_t, kImageAreaBytes> area);

 private:
  std::vector<uint64_t> seals_ = std::vector<uint64_t>(kImageSlots);
};

}  // namespace tenure::lab
