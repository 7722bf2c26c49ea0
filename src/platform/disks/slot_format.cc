#include "platform/disks/slot_format.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "protocol/layout/protective_mbr.h"
#include "protocol/layout/sector.h"

namespace tenure {
namespace {

constexpr std::string_view kWideMark = "Tenure: each sector ends a slot of 4096 bytes\n";

bool all_zero(std::span<const uint8_t> bytes) {
  return bytes[0] == 0 && std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) == 0;
}

bool has_mbr(std::span<const uint8_t> bytes) {
  return std::ranges::equal(bytes.subspan(kProtectiveMbrAt, kProtectiveMbr.size()), kProtectiveMbr);
}

void pack(std::span<const uint8_t> sector, std::span<uint8_t> slot) {
  std::ranges::fill(slot.first(slot.size() - kSectorBytes), 0);
  if (slot.size() > kSectorBytes && !all_zero(sector)) std::ranges::copy(kWideMark, slot.begin());
  // Other programs look for it at the disk's start.
  if (has_mbr(sector)) std::ranges::copy(kProtectiveMbr, &slot[kProtectiveMbrAt]);
  std::memcpy(slot.last(kSectorBytes).data(), sector.data(), kSectorBytes);
}

void unpack(std::span<const uint8_t> slot, std::span<uint8_t> sector) {
  std::memcpy(sector.data(), slot.last(kSectorBytes).data(), kSectorBytes);
  if (slot.size() == kSectorBytes) return;
  // Someone else's data must pass neither for ours nor for none, wherever in the slot it lies.
  const auto front = slot.first(slot.size() - kSectorBytes);
  const bool marked = std::ranges::equal(front.first(kWideMark.size()), kWideMark);
  const auto table = front.subspan(kProtectiveMbrAt, kProtectiveMbr.size());
  const bool is_ours =
      all_zero(front.first(kProtectiveMbrAt).subspan(marked ? kWideMark.size() : 0)) &&
      (has_mbr(sector) ? has_mbr(front) : all_zero(table)) && all_zero(front.subspan(kSectorBytes));
  if (!is_ours || (marked && all_zero(sector))) std::ranges::fill(sector, kForeignByte);
}

}  // namespace

size_t slot_bytes_of(std::span<const uint8_t> sample, size_t if_blank) {
  for (size_t offset = 0; offset < sample.size(); offset += kWideSlotBytes) {
    if (std::ranges::equal(sample.subspan(offset, kWideMark.size()), kWideMark))
      return kWideSlotBytes;
  }
  return all_zero(sample) ? if_blank : kSectorBytes;
}

Result<> check_slots(size_t slot_bytes, size_t block_bytes) {
  if (slot_bytes >= block_bytes) return {};
  return failure("it has {}-byte sectors, but holds other data or a format for 512-byte ones",
                 block_bytes);
}

void pack_slots(std::span<const uint8_t> sectors, std::span<uint8_t> slots) {
  const size_t count = sectors.size() / kSectorBytes;
  const size_t width = slots.size() / count;
  for (size_t i = 0; i < count; ++i) {
    pack(sectors.subspan(i * kSectorBytes, kSectorBytes), slots.subspan(i * width, width));
  }
}

void unpack_slots(std::span<const uint8_t> slots, std::span<uint8_t> sectors) {
  const size_t count = sectors.size() / kSectorBytes;
  const size_t width = slots.size() / count;
  for (size_t i = 0; i < count; ++i) {
    unpack(slots.subspan(i * width, width), sectors.subspan(i * kSectorBytes, kSectorBytes));
  }
}

}  // namespace tenure
