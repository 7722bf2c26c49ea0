#pragma once

// The rival's layout. It takes over the hosts' areas, so both designs have the same space:
//
//   a flag sector per host ID | buckets of 16 sectors: X, Y, and 14 slots

#include <array>
#include <optional>
#include <string>

#include "protocol/layout/header.h"

namespace tenure::rival {

using BucketNo = uint32_t;

// Names one pass through a mutex. It is never used again.
struct Token {
  HostId id = 0;
  Epoch epoch = 0;
  uint64_t serial = 0;

  bool operator==(const Token&) const = default;
};

// While it is taken, only its writer may write it, so a release needs no mutex. A free slot keeps
// its generation as a floor.
struct Slot {
  Token writer;
  bool taken = false;
  Generation generation = 0;
  std::string lease;
};

struct Bucket {
  static constexpr uint32_t kSectors = 16;
  static constexpr uint32_t kX = 0;
  static constexpr uint32_t kY = 1;
  // Never taken. A host that leaves the mutex with no entry to write writes here.
  static constexpr uint32_t kExit = 2;

  const Token& x() const { return slots[kX].writer; }
  const Token& y() const { return slots[kY].writer; }
  // Lamport's "y = 0". The write of an entry thus also ends the critical section.
  bool open() const;

  std::array<Slot, kSectors> slots;
};

Range flag_sectors(const Layout& layout);
BucketNo bucket_of(const Layout& layout, std::string_view lease);
Range sectors_of(const Layout& layout, BucketNo bucket);

Extent encode_slot(const Cluster& cluster, SectorNo sector, const Slot& slot);
// Nothing if the checksum is bad.
std::optional<Slot> decode_slot(const Cluster& cluster, SectorNo sector, SectorView bytes);

}  // namespace tenure::rival
