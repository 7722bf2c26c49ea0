#pragma once

#include "base/result.h"
#include "protocol/disk.h"

namespace tenure {

inline constexpr size_t kMostRequestBytes = 32 << 20;  // Unless an NBD server states less.

// Whether a disk of `size` sectors can take this read or write.
inline Result<> check_request(SectorNo first, size_t bytes, SectorNo size) {
  if (bytes == 0 || bytes % kSectorBytes != 0 || bytes > kMostRequestBytes) {
    return failure("a request must be whole sectors, up to 32 MiB");
  }
  if (first > size || bytes / kSectorBytes > size - first) {
    return failure("the request runs past the end of the disk");
  }
  return {};
}

}  // namespace tenure
