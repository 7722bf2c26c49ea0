#include "ha/line.h"

#include <algorithm>

#include "protocol/layout/filter.h"

namespace tenure::ha {
namespace {

// It depends on how many hosts there are, and not on which, so an old view gives much the same.
size_t place_in_fleet(const View& view, const Estate& estate, HostId host) {
  const uint64_t draw = scramble(scramble(estate.host_id) + host) >> 32;
  return draw * (view.others.size() + 1) >> 32;
}

}  // namespace

Line::Line(const View& view, const Estate& estate, bool awaits_home)
    : self_(view.self.id),
      home_(view.find(estate.host_name)),
      place_in_fleet_(place_in_fleet(view, estate, self_)),
      kept_for_home_(awaits_home ? 2 : 0) {
  if (home_ != 0 && !awaits_home) kept_for_home_ = 1;
  if (home_ == self_ || place_in_fleet_ >= kCrew) return;
  for (const View::Peer& peer : view.others) {
    if (place_in_fleet(view, estate, peer.id) < kCrew) crew_.emplace_back(peer.id, peer.lacks);
  }
}

size_t Line::least_place() const {
  if (home_ == self_) return 0;
  return place_in_fleet_ >= kCrew ? place_in_fleet_ : kept_for_home_;
}

size_t Line::place_for(const LostLease& guest) const {
  if (home_ == self_ || place_in_fleet_ >= kCrew) return least_place();
  // Guests that died together twice are scattered anew.
  const uint64_t key = scramble(LeaseKey::of(guest.name).low + guest.hosts_lost);
  const DiskSet arrays = arrays_of(guest);
  const auto is_ahead = [&](const auto& peer) {
    const auto& [id, lacks] = peer;
    return id != home_ && (lacks & arrays).none() && scramble(key + id) < scramble(key + self_);
  };
  return least_place() + std::ranges::count_if(crew_, is_ahead);
}

DiskSet arrays_of(const LostLease& guest) {
  return set_of(guest.image_disks) | set_of(guest.guest.image_disks);
}

}  // namespace tenure::ha
