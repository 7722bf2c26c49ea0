#include "ha/line.h"

#include <algorithm>

#include "protocol/layout/filter.h"

namespace tenure::ha {
namespace {

// It depends on how many hosts there are, and not on which, so an old view gives much the same.
size_t place_in_fleet(size_t hosts, HostId estate, HostId host) {
  const uint64_t draw = scramble(scramble(estate) + host) >> 32;
  return draw * hosts >> 32;
}

bool would_overlap(size_t hosts, size_t crews) {
  return hosts > Line::kCrew && crews * Line::kCrew > hosts;
}

}  // namespace

Line::Line(const View& view, const Estate& estate, bool awaits_home)
    : self_(view.self.id),
      home_(view.find(estate.host_name)),
      place_in_fleet_(place_in_fleet(view.others.size() + 1, estate.host_id, self_)),
      kept_(awaits_home ? 2 : 0) {
  if (home_ != 0 && !awaits_home) kept_ = 1;
  if (kept_ == 0 && crews_overlap(view, view.failed.size())) deal(view, estate.host_id);
  if (home_ == self_ || !is_in_crew_) return;
  for (const View::Peer& peer : view.others) {
    if (place_in_fleet(view.others.size() + 1, estate.host_id, peer.id) < kCrew)
      crew_.emplace_back(peer.id, peer.lacks);
  }
}

Line Line::behind_home(const View& view, const Estate& estate, size_t hosts) {
  Line line({.self = view.self}, estate, true);
  line.is_in_crew_ = false;
  line.place_in_fleet_ = line.kept_ + place_in_fleet(hosts, estate.host_id, line.self_);
  return line;
}

bool Line::crews_overlap(const View& view, size_t estates) {
  return would_overlap(view.others.size() + 1, estates);
}

void Line::deal(const View& view, HostId estate) {
  const size_t estates = view.failed.size();
  const size_t index = std::ranges::find(view.failed, estate) - view.failed.begin();
  if (index == estates || index > view.others.size()) return;
  const size_t rank = std::ranges::lower_bound(view.others, view.self.name, {}, &View::Peer::name) -
                      view.others.begin();
  kept_ = 1;
  seats_ = (view.others.size() - index) / estates + 1;
  if (rank % estates == index && !view.cordoned) seat_ = rank / estates;
}

size_t Line::place_of_crew() const {
  if (home_ == self_) return 0;
  return is_in_crew_ ? kept_ : place_in_fleet_;
}

size_t Line::place_for(const LostLease& guest, std::optional<double> depth) const {
  if (depth && static_cast<size_t>(*depth * static_cast<double>(seats_)) == seat_) return 0;
  if (home_ == self_ || !is_in_crew_) return place_of_crew();
  // Guests that died together twice are scattered anew.
  const uint64_t key = scramble(LeaseKey::of(guest.name).low + guest.hosts_lost);
  const DiskSet arrays = arrays_of(guest);
  const auto is_ahead = [&](const auto& peer) {
    const auto& [id, lacks] = peer;
    return id != home_ && (lacks & arrays).none() && scramble(key + id) < scramble(key + self_);
  };
  return place_of_crew() + std::ranges::count_if(crew_, is_ahead);
}

std::vector<Team> teams_of(const std::vector<HostId>& survivors, const std::vector<HostId>& failed,
                           bool is_an_outage) {
  if (survivors.size() <= Line::kCrew) return {{survivors, failed}};
  std::vector<Team> teams;
  teams.reserve(failed.size());
  for (const HostId id : failed) teams.push_back({.failed = {id}});
  if (is_an_outage) return teams;
  const bool is_dealt = would_overlap(survivors.size(), failed.size());
  for (size_t rank = 0; rank < survivors.size(); ++rank) {
    const auto is_in_crew = [&](HostId estate) {
      return place_in_fleet(survivors.size(), estate, survivors[rank]) < Line::kCrew;
    };
    const size_t team =
        is_dealt ? rank % failed.size() : std::ranges::find_if(failed, is_in_crew) - failed.begin();
    if (team < teams.size()) teams[team].hosts.push_back(survivors[rank]);
  }
  return teams;
}

DiskSet arrays_of(const LostLease& guest) {
  return set_of(guest.image_disks) | set_of(guest.guest.image_disks);
}

}  // namespace tenure::ha
