#pragma once

// A named lease and its image's identity lease are offered together, and a presenter has only the
// first one's generation. So each of the two offers carries a digest of the other.

#include <fmt/format.h>

#include <string>

#include "protocol/api.h"
#include "protocol/layout/filter.h"

namespace tenure {

// For a client's offer that has no such companion.
inline constexpr Tie kTiedToNothing = 1;

// For the named lease's offer.
inline Tie tie_to_image(const std::string& identity_lease) {
  return kMaxTie - LeaseKey::of(identity_lease).low % (kMaxTie - kTiedToNothing);
}

// For the identity lease's.
inline Tie tie_to_offer(const std::string& name, Generation generation) {
  return tie_to_image(fmt::format("{} {}", generation, name));
}

}  // namespace tenure
