// What a placer does with its team's packing.

#include <algorithm>

#include "base/words.h"
#include "ha/packing.h"
#include "ha/placer.h"

namespace tenure::ha {
namespace {

// The turns for which a guest is left to the host that it was packed for. If another takes it
// because that one is slow, the fit still holds: each host keeps the room for its own share.
constexpr size_t kHeadStart = 1;

bool has(const std::vector<HostId>& ids, HostId id) { return std::ranges::count(ids, id) > 0; }

}  // namespace

bool Placer::has_missed_a_death() const {
  return std::ranges::any_of(estates_, [this](const auto& each) {
    const auto& [id, watched] = each;
    return watched.first_found > viewed_ && !watched.is_of_an_outage &&
           !has(view_.to_be_packed(), id);
  });
}

// A packing covers the hosts that were silent at the time, whose verdicts come within a fence time.
// Hosts that boot after a power cut would each find another team, so they make none.
bool Placer::needs_a_packing(const Watched& watched) const {
  const HostId id = watched.estate.host_id;
  if (is_guessing_ || watched.is_back || !has(view_.to_be_packed(), id)) return false;
  if (watched.is_of_an_outage && view_.joined_at > view_.lifetimes.death_of(id)) return false;
  return !has(packing_.failed, id) || watched.found > packing_.made + view_.fence;
}

std::vector<HostId> Placer::to_survey(Time now) {
  if (std::ranges::none_of(estates_, [this](auto& each) { return needs_a_packing(each.second); }))
    return {};
  std::vector<HostId> survivors;
  for (const View::Peer& host : view_.takers()) survivors.push_back(host.id);
  packing_ = {.made = now, .failed = view_.to_be_packed()};
  for (Team& team : teams_of(survivors, view_.to_be_packed(), is_an_outage())) {
    if (has(team.hosts, view_.self.id)) packing_.team = std::move(team);
  }
  draw_lines();
  std::vector<HostId> wills = packing_.team.hosts;
  std::ranges::copy(packing_.team.failed, std::back_inserter(wills));
  return wills;
}

std::string Placer::pack(const LostList& fleet) {
  const std::map<HostId, Berth> berths = berths_of(view_, fleet);
  const std::vector<const Berth*> team = berths_in(packing_.team, berths);
  std::vector<Wants> guests;
  for (const LostLease& guest : fleet.leases) {
    if (has(packing_.team.failed, guest.host_id) && view_.find(guest.host_name) == 0 &&
        is_to_be_packed(guest, rules_.give_up_after))
      guests.emplace_back(guest);
  }
  const std::vector<HostId> hosts = ha::pack(team, guests);
  for (size_t index = 0; index < guests.size(); ++index) {
    const LostLease& guest = *guests[index].guest;
    packing_.shares[guest.name] = {guest.generation, guest.host_id, hosts[index],
                                   guests[index].memory};
  }
  draw_lines();
  return fmt::format("packed {} among {}: {} for this one, and {} left over",
                     counted(guests.size(), "guest"), counted(team.size(), "host"),
                     std::ranges::count(hosts, view_.self.id), std::ranges::count(hosts, 0));
}

// A failed start gives the guest another generation. Its own host, if that is back, comes first.
HostId Placer::packed_for(const LostLease& guest) const {
  const auto share = packing_.shares.find(guest.name);
  const bool stands = share != packing_.shares.end() &&
                      share->second.generation == guest.generation &&
                      !estates_.at(guest.estate).is_back;
  return stands ? share->second.host : 0;
}

size_t Placer::place_in_line(const Guest& guest) const {
  const LostLease& lost = guest.lost;
  const Watched& watched = estates_.at(lost.estate);
  const HostId host = packed_for(lost);
  if (host == view_.self.id) return watched.line.kept_for_home();
  const size_t place = watched.line.place_for(lost, guest.depth);
  if (host != 0) return place + kHeadStart;
  const bool is_another_teams = has(packing_.failed, lost.estate) &&
                                !has(packing_.team.failed, lost.estate) && !watched.is_back;
  return std::max(place, is_another_teams ? kHeadStart : 0);
}

// What this host's shares will need. That includes those of a host that has no verdict yet, so a
// death that comes a moment later finds its room kept.
uint64_t Placer::room_for_shares(const Means& means, Time now, Plan& plan) const {
  uint64_t memory = 0;
  for (const Guest& guest : guests_) {
    if (packed_for(guest.lost) == view_.self.id && !claimed_.contains(guest.lost.name) &&
        obstacle_to(guest, means) == Obstacle::kNone)
      memory += guest.lost.guest.memory_bytes;
  }
  const Time verdicts_due = packing_.made + view_.fence;
  if (now >= verdicts_due) return memory;
  for (const auto& [lease, share] : packing_.shares) {
    const auto watched = estates_.find(share.estate);
    const bool is_listed =
        watched != estates_.end() ? watched->second.is_previewed : hidden_.contains(share.estate);
    if (share.host != view_.self.id || is_listed || claimed_.contains(lease)) continue;
    memory += share.memory;
    plan.next = std::min(plan.next, verdicts_due);
  }
  return memory;
}

}  // namespace tenure::ha
