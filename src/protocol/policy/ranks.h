#pragma once

// The order in which hosts take their turns at a lease. It differs from lease to lease, which
// spreads a dead host's leases over the cluster.

#include <algorithm>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/types.h"

namespace tenure {

// The likely winners. The others look at them first.
inline constexpr size_t kFrontRanks = 4;

// The lowest goes first.
inline uint64_t draw(const LeaseKey& key, HostId id) { return scramble(key.low + id); }

inline bool is_first(const LeaseKey& key, HostId id, const std::vector<HostId>& hosts) {
  const uint64_t own = draw(key, id);
  return std::ranges::none_of(hosts, [&](HostId other) { return draw(key, other) < own; });
}

struct Rank {
  size_t ahead = 0;           // How many hosts go before this one.
  std::vector<HostId> front;  // The first of those, in order.

  bool is_outranked() const { return ahead >= kFrontRanks; }
};

inline Rank rank_of(const LeaseKey& key, HostId id, const std::vector<HostId>& hosts) {
  const auto by_draw = [&](HostId host) { return draw(key, host); };
  Rank rank;
  uint64_t to_beat = by_draw(id);  // For a place in front.
  for (const uint64_t own = to_beat; const HostId other : hosts) {
    const uint64_t drawn = by_draw(other);
    rank.ahead += drawn < own ? 1 : 0;
    if (drawn >= to_beat) continue;
    if (rank.front.size() == kFrontRanks) rank.front.pop_back();
    rank.front.insert(std::ranges::upper_bound(rank.front, drawn, {}, by_draw), other);
    if (rank.front.size() == kFrontRanks) to_beat = by_draw(rank.front.back());
  }
  return rank;
}

}  // namespace tenure
