#pragma once

#include <cstdint>

namespace tenure {

// Who may present a host's offers of a share, which all rest on one entry. Users are as in
// AcquireRequest. The code is stored as the entry's `offered_by`, where 0.2.0 writes 0.
struct ShareTakers {
  static constexpr uint32_t kAnybody = 0;
  static constexpr uint32_t kPrivileged = 1;

  uint32_t code = kAnybody;  // Or else one more than the user.

  bool include(uint32_t user) const { return user == 0 || code == kAnybody || code == user + 1; }
  // There is room for only one unprivileged user.
  void add(uint32_t user) {
    if (!include(user)) code = code == kPrivileged ? user + 1 : kAnybody;
  }
};

}  // namespace tenure
