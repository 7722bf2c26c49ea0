#include "platform/disks/slots.h"

#include <algorithm>

#include "platform/disks/slot_format.h"

namespace tenure {
namespace {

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

}  // namespace

Slots::Slots(DirectFile file, size_t least_bytes)
    : file_(std::move(file)),
      blank_slot_bytes_(least_slot_bytes(std::max(least_bytes, file_.sector_bytes()))) {}

Result<Slots> Slots::open(DirectFile file, size_t least_bytes) {
  if (file.bytes() < kDiskStartBytes) return failure("it has only {} bytes", file.bytes());
  Slots slots(std::move(file), least_bytes);
  const auto found = slots.find_slot_bytes();
  if (!found) return failure("{}", found.error().message);
  slots.slot_bytes_ = *found;
  slots.file_.learn_wwid();
  return check_slots(slots.slot_bytes_, slots.file_.sector_bytes()).map([&] {
    return std::move(slots);
  });
}

tl::expected<size_t, IoError> Slots::find_slot_bytes() const {
  const bool has_headers = file_.bytes() >= kWideHeadersAt + kWideHeadersBytes;
  const auto sample = scratch(kDiskStartBytes + (has_headers ? kWideHeadersBytes : 0));
  IoResult read = file_.read(0, sample.first(kDiskStartBytes));
  // A bad sector must not keep a disk from being opened, and so from being mended.
  if (!read) std::ranges::fill(sample, 0);
  // A blank start tells nothing by itself, as it may have been wiped.
  const bool start_tells = slot_bytes_of(sample.first(kDiskStartBytes), 0) != 0;
  bool has_a_header = false;
  for (size_t offset = 0; has_headers && offset < kWideHeadersBytes; offset += kWideSlotBytes) {
    const auto slot = sample.subspan(kDiskStartBytes + offset, kWideSlotBytes);
    read = file_.read(kWideHeadersAt + offset, slot);
    if (!read) std::ranges::fill(slot, 0);
    has_a_header |= read.has_value();
  }
  if (start_tells || has_a_header) read = {};
  return read.map([&] { return slot_bytes_of(sample, blank_slot_bytes_); });
}

IoResult Slots::read(SectorNo first, std::span<uint8_t> into) const {
  if (first == 0) {
    const auto found = find_slot_bytes();
    if (!found) return tl::make_unexpected(found.error());
    if (*found != slot_bytes_)
      return tl::make_unexpected(IoError{"it was formatted for another sector size"});
  }
  if (needs_no_copy(into)) return file_.read(first * kSectorBytes, into);
  while (!into.empty()) {
    const size_t count = std::min(into.size() / kSectorBytes, sectors_per_copy());
    const auto slots = scratch(count * slot_bytes_);
    if (IoResult read = file_.read(first * slot_bytes_, slots); !read) return read;
    unpack_slots(slots, into.first(count * kSectorBytes));
    first += count;
    into = into.subspan(count * kSectorBytes);
  }
  return {};
}

IoResult Slots::write(SectorNo first, std::span<const uint8_t> data) const {
  if (needs_no_copy(data)) return file_.write(first * kSectorBytes, data);
  while (!data.empty()) {
    const size_t count = std::min(data.size() / kSectorBytes, sectors_per_copy());
    const std::span<uint8_t> slots = scratch(count * slot_bytes_);
    pack_slots(data.first(count * kSectorBytes), slots);
    if (IoResult written = file_.write(first * slot_bytes_, slots); !written) return written;
    first += count;
    data = data.subspan(count * kSectorBytes);
  }
  return {};
}

// A small buffer that starts a page by chance shares that page with others.
bool Slots::needs_no_copy(std::span<const uint8_t> sectors) const {
  return slot_bytes_ == kSectorBytes && sectors.size() >= Bytes::allocator_type::kLeastAligned &&
         reinterpret_cast<uintptr_t>(sectors.data()) % DirectFile::kAlignment == 0;
}

size_t Slots::sectors_per_copy() const { return kMostCopyBytes / slot_bytes_; }

}  // namespace tenure
