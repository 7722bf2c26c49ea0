#pragma once

#include <string>
#include <string_view>

#include "protocol/api.h"

// A host holds its *node lease* for as long as another cluster manager may have work running there,
// and that manager cannot start without it. See admin/certain_fence.h for what that proves.

namespace tenure {

inline constexpr std::string_view kNodeLeasePrefix = "tenure-node/";
// With this value, a request for a node lease is let in on a stand-in watchdog too.
inline constexpr std::string_view kOnATrialWatchdog = "on a trial watchdog";

inline std::string node_lease_of(std::string_view host) {
  return std::string(kNodeLeasePrefix).append(host);
}

inline bool is_node_lease(std::string_view lease) { return lease.starts_with(kNodeLeasePrefix); }

// A fence only shares the lease, and `tenure lost --forget` holds it for no work.
inline bool takes_a_node_lease(const AcquireRequest& request) {
  return is_node_lease(request.lease) && !request.shared && request.if_lost != kAnyGeneration;
}

}  // namespace tenure
