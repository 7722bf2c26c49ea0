#pragma once

// The order in which hosts take their turns at a lease. It differs from lease to lease, which
// spreads a dead host's leases over the cluster.

#include <algorithm>
#include <tuple>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/types.h"

namespace tenure {

// The likely winners. They hurry, and the others look at them first.
inline constexpr size_t kFrontRanks = 4;

// The lowest goes first.
inline uint64_t draw(const LeaseKey& key, HostId id) { return scramble(key.low + id); }

struct Rank {
  size_t ahead = 0;  // How many hosts go before this one.
  HostId first = 0;
};

inline Rank rank_of(const LeaseKey& key, HostId id, const std::vector<HostId>& hosts) {
  Rank rank{.first = id};
  const uint64_t own = draw(key, id);
  for (uint64_t lowest = own; const HostId other : hosts) {
    const uint64_t drawn = draw(key, other);
    rank.ahead += drawn < own ? 1 : 0;
    if (drawn < lowest) std::tie(lowest, rank.first) = std::pair(drawn, other);
  }
  return rank;
}

inline std::vector<HostId> front_ranks(const LeaseKey& key, const std::vector<HostId>& hosts) {
  std::vector<HostId> front(std::min(hosts.size(), kFrontRanks));
  const auto by_draw = [&](HostId id) { return draw(key, id); };
  std::ranges::partial_sort_copy(hosts, front, {}, by_draw, by_draw);
  return front;
}

}  // namespace tenure
