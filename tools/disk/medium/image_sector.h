#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure::disk {

using ImageSector = std::array<uint8_t, kSectorBytes>;

struct ImageTag {
  std::string lease;
  Generation generation = 0;

  bool operator==(const ImageTag&) const = default;
};

// The payload of an image write: send it to offset 0 of image_export(host).
// Fails unless the name is 1 to 255 bytes of UTF-8.
Result<ImageSector> encode_image_sector(std::string_view lease, Generation generation);
Result<ImageTag> decode_image_sector(std::span<const uint8_t> sector);

}  // namespace tenure::disk
