#pragma once

#include <cstdint>

namespace tenure {

// Who may present a host's offers of a share, which all rest on one entry. Users are as in
// AcquireRequest. The code is stored as the entry's `offered_by`.
struct ShareTakers {
  static constexpr uint64_t kAnybody = 0;
  static constexpr uint64_t kPrivileged = 1;

  uint64_t code = kAnybody;  // Or else each half is 0, or one more than a user.

  bool include(uint32_t user) const {
    const uint64_t half = uint64_t{user} + 1;
    return user == 0 || code == kAnybody || (code & UINT32_MAX) == half || code >> 32 == half;
  }
  // There is room for only two unprivileged users, so a third is left out.
  void add(uint32_t user) {
    const uint64_t half = uint64_t{user} + 1;
    if (!include(user) && code >> 32 == 0) code = code == kPrivileged ? half : code | half << 32;
  }
};

}  // namespace tenure
