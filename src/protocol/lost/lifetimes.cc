#include "protocol/lost/lifetimes.h"

#include <algorithm>

namespace tenure::wills {
namespace {

// Deaths that lie further apart are not added up.
constexpr Duration kLongUp = 10min;
// A host's clock may still be catching up just after it joins.
constexpr Duration kClockError = 5s;
// A guest that kills a lone host as it boots looks like power cuts, and must be given up some time.
constexpr uint32_t kMostPowerCuts = 10;

}  // namespace

void Lifetimes::add(HostId id, bool renews, Generation joined_at, Generation renewed_at) {
  if (!renews) {
    deaths_[id] = renewed_at;
    return;
  }
  const Generation joined = renewed_at > joined_at + kLongUp.count() ? 0 : joined_at;
  joins_.insert(std::ranges::upper_bound(joins_, joined), joined);
}

// Hardly any host has outlived the one that lost it. If that one's ID has a new holder, all that is
// known of the death is that it followed the grant.
bool Lifetimes::shows_a_power_cut(const LostLease& guest) const {
  const Generation death = death_of(guest.host_id);
  const auto was_there = [&](Generation joined) {
    return joined <= guest.generation || joined + kClockError.count() <= death;
  };
  const size_t survivors = std::ranges::partition_point(joins_, was_there) - joins_.begin();
  return survivors == 0 || 3 * survivors < joins_.size();
}

uint32_t Lifetimes::power_cuts_of(const LostLease& guest) const {
  return std::min(
      {guest.power_cuts + (shows_a_power_cut(guest) ? 1 : 0), guest.hosts_lost, kMostPowerCuts});
}

}  // namespace tenure::wills
