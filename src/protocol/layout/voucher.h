#pragma once

#include <compare>
#include <cstdint>

namespace tenure {

// A host's word, in its pulses on a disk, that nothing which the disk may have lost is needed any
// more. It is full if it stems from a comparison of every disk.
enum class Voucher : uint8_t { kNone = 0, kBlind = 1, kFull = 2 };

// The same for the disk's pages, flags and notes: see trust/page_audit.h.
struct CacheVoucher {
  Voucher word = Voucher::kNone;
  uint32_t laggards = 0;  // It holds only for a host whose Board::tally_of_laggards is as high.

  auto operator<=>(const CacheVoucher&) const = default;
};

}  // namespace tenure
