#include "platform/disks/slots.h"

#include <algorithm>
#include <cstring>
#include <string_view>

namespace tenure {
namespace {

constexpr std::string_view kWideMark = "Tenure: each sector ends a slot of 4096 bytes\n";
// The two headers, and the first sector that a format or a repair writes.
constexpr size_t kStartBytes = 3 * Slots::kWide;
constexpr size_t kMostCopyBytes = 1 << 20;

// Aligned memory, good until this thread asks again.
std::span<uint8_t> scratch(size_t bytes) {
  struct alignas(DirectFile::kAlignment) Page {
    uint8_t bytes[DirectFile::kAlignment];
  };
  thread_local std::vector<Page> pages;
  pages.resize(std::max(pages.size(), (bytes + sizeof(Page) - 1) / sizeof(Page)));
  return {reinterpret_cast<uint8_t*>(pages.data()), bytes};
}

bool all_zero(std::span<const uint8_t> bytes) {
  return bytes[0] == 0 && std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) == 0;
}

void pack(std::span<const uint8_t> sector, std::span<uint8_t> slot) {
  std::ranges::fill(slot.first(slot.size() - kSectorBytes), 0);
  if (slot.size() > kSectorBytes && !all_zero(sector)) std::ranges::copy(kWideMark, slot.begin());
  std::memcpy(slot.last(kSectorBytes).data(), sector.data(), kSectorBytes);
}

void unpack(std::span<const uint8_t> slot, std::span<uint8_t> sector) {
  std::memcpy(sector.data(), slot.last(kSectorBytes).data(), kSectorBytes);
  // Someone else's data must not pass for a blank disk, wherever in the slot it lies.
  if (all_zero(sector) && !all_zero(slot)) std::ranges::fill(sector, 0xff);
}

}  // namespace

Slots::Slots(DirectFile file, size_t least_bytes)
    : file_(std::move(file)),
      blank_slot_bytes_(std::max(least_bytes, file_.sector_bytes()) > kSectorBytes ? kWide
                                                                                   : kSectorBytes) {
}

Result<Slots> Slots::open(DirectFile file, size_t least_bytes) {
  if (file.bytes() < kStartBytes) return failure("it has only {} bytes", file.bytes());
  const std::span<uint8_t> start = scratch(kStartBytes);
  if (const IoResult read = file.read(0, start); !read) return failure("{}", read.error().message);
  Slots slots(std::move(file), least_bytes);
  slots.slot_bytes_ = slots.slot_bytes_of(start);
  if (slots.slot_bytes_ < slots.file_.sector_bytes()) {
    return failure("it has {}-byte sectors, but holds other data or a format for 512-byte ones",
                   slots.file_.sector_bytes());
  }
  return slots;
}

IoResult Slots::read(SectorNo first, std::span<uint8_t> into) const {
  if (first != 0 && needs_no_copy(into)) return file_.read(first * kSectorBytes, into);
  while (!into.empty()) {
    const size_t count = std::min(into.size() / kSectorBytes, sectors_per_copy());
    const auto slots = scratch(std::max(count * slot_bytes_, first == 0 ? kStartBytes : 0));
    if (IoResult read = file_.read(first * slot_bytes_, slots); !read) return read;
    if (first == 0 && slot_bytes_of(slots.first(kStartBytes)) != slot_bytes_) {
      return tl::make_unexpected(IoError{"it was formatted for another sector size"});
    }
    for (size_t i = 0; i < count; ++i, ++first, into = into.subspan(kSectorBytes)) {
      unpack(slots.subspan(i * slot_bytes_, slot_bytes_), into.first(kSectorBytes));
    }
  }
  return {};
}

IoResult Slots::write(SectorNo first, std::span<const uint8_t> data) const {
  if (needs_no_copy(data)) return file_.write(first * kSectorBytes, data);
  while (!data.empty()) {
    const size_t count = std::min(data.size() / kSectorBytes, sectors_per_copy());
    const std::span<uint8_t> slots = scratch(count * slot_bytes_);
    for (size_t i = 0; i < count; ++i, data = data.subspan(kSectorBytes)) {
      pack(data.first(kSectorBytes), slots.subspan(i * slot_bytes_, slot_bytes_));
    }
    if (IoResult written = file_.write(first * slot_bytes_, slots); !written) return written;
    first += count;
  }
  return {};
}

size_t Slots::slot_bytes_of(std::span<const uint8_t> start) const {
  for (size_t offset = 0; offset < start.size(); offset += kWide) {
    if (std::ranges::equal(start.subspan(offset, kWideMark.size()), kWideMark)) return kWide;
  }
  return all_zero(start) ? blank_slot_bytes_ : kSectorBytes;
}

// A small buffer that starts a page by chance shares that page with others.
bool Slots::needs_no_copy(std::span<const uint8_t> sectors) const {
  return slot_bytes_ == kSectorBytes && sectors.size() >= Bytes::allocator_type::kLeastAligned &&
         reinterpret_cast<uintptr_t>(sectors.data()) % DirectFile::kAlignment == 0;
}

size_t Slots::sectors_per_copy() const { return kMostCopyBytes / slot_bytes_; }

}  // namespace tenure
