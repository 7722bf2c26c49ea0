#pragma once

#include <string>
#include <string_view>

// A host holds its *node lease* for as long as another cluster manager may have work running there,
// and that manager cannot start without it. See admin/certain_fence.h for what that proves.

namespace tenure {

inline constexpr std::string_view kNodeLeasePrefix = "tenure-node/";
// With this value, a request for a node lease is let in on a stand-in watchdog too.
inline constexpr std::string_view kOnATrialWatchdog = "on a trial watchdog";

inline std::string node_lease_of(std::string_view host) {
  return std::string(kNodeLeasePrefix).append(host);
}

}  // namespace tenure
