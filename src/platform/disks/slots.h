#pragma once

#include <span>

#include "platform/disks/direct_file.h"
#include "protocol/disk.h"

namespace tenure {

// Where the protocol's sectors lie in a DirectFile. Each has a slot that no other writer shares:
// 512 bytes, or a wide one of 4,096 that starts with a mark and ends with the sector.
//
// The disk's contents say which, so hosts that see different geometry still agree. A reader that
// assumes the wrong size finds no header, and so does not use the disk.
class Slots {
 public:
  static constexpr size_t kWide = 4096;

  // A blank disk gets the smallest slots that its own sectors and `least_bytes` allow.
  static Result<Slots> open(DirectFile file, size_t least_bytes);

  size_t slot_bytes() const { return slot_bytes_; }
  SectorNo size() const { return file_.bytes() / slot_bytes_; }

  // A read of sector 0 fails if the disk now has slots of another size.
  IoResult read(SectorNo first, std::span<uint8_t> into) const;
  IoResult write(SectorNo first, std::span<const uint8_t> data) const;

 private:
  Slots(DirectFile file, size_t least_bytes);

  size_t slot_bytes_of(std::span<const uint8_t> start) const;
  bool needs_no_copy(std::span<const uint8_t> sectors) const;
  size_t sectors_per_copy() const;

  DirectFile file_;
  size_t blank_slot_bytes_;
  size_t slot_bytes_ = 0;
};

}  // namespace tenure
