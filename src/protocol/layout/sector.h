#pragma once

// The frame that every sector shares: a checksum, a stamp, and then little-endian fields.

#include <endian.h>

#include <compare>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure {

using ClusterId = uint64_t;
using SectorView = std::span<const uint8_t, kSectorBytes>;

// One holder of a host ID. Epochs can repeat once a disk has been restored, so each holder also
// draws a random salt.
struct Incarnation {
  static constexpr int kSaltBits = 24;
  static constexpr uint32_t kBlind = 1U << (kSaltBits - 1);

  Epoch epoch = 0;
  uint32_t salt = 0;

  static Incarnation draw(Epoch epoch, uint64_t random, bool blind) {
    return {epoch, static_cast<uint32_t>(random % kBlind) | (blind ? kBlind : 0)};
  }
  // Whether it claimed the ID without comparing every disk: see StrayRecords.
  bool is_blind() const { return (salt & kBlind) != 0; }

  auto operator<=>(const Incarnation&) const = default;
};

// Orders the copies of a sector that only the holder of one host ID writes.
struct Stamp {
  static constexpr int kCountBits = 64 - Incarnation::kSaltBits;

  Epoch epoch = 0;
  uint64_t version = 0;  // The holder's salt, above a count of its writes or renewals.

  static Stamp of(Incarnation holder, uint64_t count = 0) {
    return {holder.epoch, (uint64_t{holder.salt} << kCountBits) + count};
  }
  Incarnation incarnation() const { return {epoch, static_cast<uint32_t>(version >> kCountBits)}; }
  uint64_t count() const { return version % (uint64_t{1} << kCountBits); }

  auto operator<=>(const Stamp&) const = default;
};

inline constexpr size_t kFrameBytes = 8 + 4 + 8;
inline constexpr size_t kPayloadBytes = kSectorBytes - kFrameBytes;

// The checksum covers the cluster and the address too, so a misplaced sector is never believed.
bool is_intact(SectorView sector, ClusterId cluster, SectorNo address);
// The one cluster for which the sector is intact at that address.
ClusterId cluster_of(SectorView sector, SectorNo address);

// Fills a sector whose slot holds somebody else's data beside it.
inline constexpr uint8_t kForeignByte = 0xee;

bool is_blank(std::span<const uint8_t> bytes);
Stamp stamp_of(SectorView sector);

inline SectorView sector_at(const Bytes& bytes, size_t index) {
  return SectorView(bytes.data() + index * kSectorBytes, kSectorBytes);
}

// Sectors that are written with one request.
struct Extent {
  // Of the first.
  Stamp stamp() const { return stamp_of(sector_at(*data, 0)); }

  SectorNo first = 0;
  Buffer data;
};

// Builds consecutive sectors. The caller keeps each within kPayloadBytes.
class ExtentBuilder {
 public:
  ExtentBuilder(ClusterId cluster, SectorNo first) : cluster_(cluster), first_(first) {}

  ExtentBuilder& begin_sector(Stamp stamp = {});

  template <typename T>
  ExtentBuilder& put(T value) {
    const uint64_t little = htole64(static_cast<uint64_t>(value));
    std::memcpy(&bytes_[cursor_], &little, sizeof(T));
    cursor_ += sizeof(T);
    return *this;
  }
  ExtentBuilder& put_disks(DiskSet disks) { return put<uint8_t>(disks.to_ulong()); }
  ExtentBuilder& put_bytes(std::span<const uint8_t> bytes);
  // To that offset in the sector, leaving zeros.
  ExtentBuilder& skip_to(size_t offset) {
    cursor_ = bytes_.size() - kSectorBytes + offset;
    return *this;
  }
  // A length byte, then the text.
  ExtentBuilder& put_text(std::string_view text);

  Extent finish();

 private:
  ClusterId cluster_;
  SectorNo first_;
  Bytes bytes_;
  size_t cursor_ = 0;
};

// Reads a sector's fields in order. Past the end it gives zeros, and ok() turns false.
class FieldReader {
 public:
  explicit FieldReader(SectorView sector, size_t offset = kFrameBytes)
      : rest_(sector.subspan(offset)) {}

  template <typename T>
  T get() {
    uint64_t little = 0;
    const std::span<const uint8_t> bytes = get_bytes(sizeof(T));
    if (!bytes.empty()) std::memcpy(&little, bytes.data(), sizeof(T));
    return static_cast<T>(le64toh(little));
  }
  DiskSet get_disks() { return {get<uint8_t>()}; }
  std::span<const uint8_t> get_bytes(size_t count) {
    ok_ = ok_ && count <= rest_.size();
    if (!ok_) return {};
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }
  std::string_view get_text();

  bool ok() const { return ok_; }

 private:
  std::span<const uint8_t> rest_;
  bool ok_ = true;
};

}  // namespace tenure
