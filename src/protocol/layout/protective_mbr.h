#pragma once

#include <array>
#include <cstdint>

namespace tenure {

// The end of a disk's first 512 bytes: a partition table whose one entry, of type 0xee, says that
// the whole disk is taken. blkid, wipefs, mkfs and pvcreate all heed it, and Linux makes no
// partition of it.
inline constexpr std::array<uint8_t, 66> kProtectiveMbr = [] {
  std::array<uint8_t, 66> table{0, 0, 2, 0, 0xee, 0xff, 0xff, 0xff,
                                1, 0, 0, 0, 0xff, 0xff, 0xff, 0xff};
  table[64] = 0x55;
  table[65] = 0xaa;
  return table;
}();
inline constexpr size_t kProtectiveMbrAt = 446;

}  // namespace tenure
