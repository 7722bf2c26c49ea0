#include "ha/forecast.h"

#include <algorithm>

#include "base/words.h"
#include "ha/placer.h"
#include "ha/wording.h"

namespace tenure::ha {

// Tells whether a guest is sure to find room, wherever its rivals go first.
class Forecast::Odds {
 public:
  // With it, there are so many guests, of so much memory.
  Odds(const Wants& guest, size_t guests, uint64_t memory)
      : needed_(guest.memory), rivals_(guests - 1), rivals_memory_(memory - guest.memory) {}

  // A host that suits it. To spoil that one takes a rival, and all of the room beyond this guest's.
  void add(uint64_t free) {
    if (free < needed_) return;
    ++hosts_;
    spare_ += free - needed_ + 1;
  }
  bool is_possible() const { return hosts_ > 0; }
  bool is_sure() const {
    return is_possible() && (needed_ == 0 || hosts_ > rivals_ || spare_ > rivals_memory_);
  }

 private:
  uint64_t needed_;
  size_t rivals_;
  uint64_t rivals_memory_;
  size_t hosts_ = 0;
  uint64_t spare_ = 0;
};

Forecast::Forecast(const Status& status, const LostList& fleet, uint32_t give_up_after)
    : view_(View::of(status)),
      give_up_after_(give_up_after),
      berths_(berths_of(view_, fleet)),
      room_(kMaxHostIds + 1),
      holds_leases_(kMaxHostIds + 1) {
  for (const auto& [id, berth] : berths_) {
    roomiest_first_.push_back(&berth);
    room_.at(id) = berth.free;
  }
  std::ranges::sort(roomiest_first_, std::greater(), &Berth::free);
  for (const Status::Host& host : status.hosts) holds_leases_.at(host.id) = host.leases > 0;
  for (const LostLease& guest : fleet.leases) {
    if (guest.state == GuestState::kLost) continue;
    guests_[guest.host_id].push_back(&guest);
    holds_leases_.at(guest.host_id) = true;
  }
}

std::vector<HostId> Forecast::hosts() const {
  std::vector<HostId> ids;
  ids.reserve(guests_.size());
  for (const auto& [id, guests] : guests_) ids.push_back(id);
  return ids;
}

std::vector<Forecast::Casualty> Forecast::lose(const std::vector<HostId>& hosts) const {
  Room room = room_;
  std::vector<bool> dies(room.size());
  std::set<HostId> failed;
  for (const HostId id : hosts) {
    room.at(id).reset();
    dies[id] = true;
    if (holds_leases_[id]) failed.insert(id);
  }
  // The packing for a host that is silent already would still count on those that die now.
  const auto is_silent = [&](HostId id) {
    return std::ranges::binary_search(view_.maybe_failed, id);
  };
  bool come_in_turns = false;
  for (const HostId id : view_.maybe_failed) {
    if (!guests_.contains(id)) continue;
    failed.insert(id);
    come_in_turns = !std::ranges::all_of(hosts, is_silent);
  }
  std::vector<HostId> survivors;
  for (const View::Peer& host : takers_) {
    if (!dies[host.id]) survivors.push_back(host.id);
  }
  const size_t renewing = view_.renewing - std::min(view_.renewing, hosts.size());

  std::vector<Casualty> casualties;
  std::vector<Wants> leftovers;
  for (const Team& team :
       teams_of(survivors, {failed.begin(), failed.end()}, is_an_outage(failed.size(), renewing))) {
    std::vector<Wants> guests;
    // A guest that is starting is in no will that the team reads. And a host starts one suspect at
    // a time, so others take its share, with room that another team's leftovers may have needed.
    bool is_a_race = come_in_turns;
    for (const HostId id : team.failed) {
      if (!guests_.contains(id)) continue;
      for (const LostLease* guest : guests_.at(id)) {
        const uint32_t deaths = deaths_with_its_host(*guest);
        const bool is_suspect =
            deaths == give_up_after_ || Placer::is_the_last_chance(deaths, give_up_after_);
        is_a_race |=
            guest->state == GuestState::kStarting || (is_suspect && survivors.size() > Line::kCrew);
        if (is_to_be_packed(*guest, give_up_after_)) {
          guests.emplace_back(*guest);
        } else {
          casualties.push_back({guest, own_obstacle(*guest)});
        }
      }
    }
    const std::vector<HostId> packed = pack(berths_in(is_a_race ? Team() : team, berths_), guests);
    for (size_t index = 0; index < guests.size(); ++index) {
      if (packed[index] != 0) *room[packed[index]] -= guests[index].memory;
      if (packed[index] == 0) leftovers.push_back(std::move(guests[index]));
    }
  }
  judge_leftovers(std::move(leftovers), room, casualties);
  return casualties;
}

void Forecast::judge_leftovers(std::vector<Wants> guests, const Room& room,
                               std::vector<Casualty>& casualties) const {
  uint64_t memory = 0;
  std::erase_if(guests, [&](const Wants& guest) {
    const bool is_possible = odds_of(guest, room, 1, guest.memory).is_possible();
    if (!is_possible) casualties.push_back({guest.guest, lack_of_hosts(guest, room)});
    memory += is_possible ? guest.memory : 0;
    return !is_possible;
  });
  for (const Wants& guest : guests) {
    if (odds_of(guest, room, guests.size(), memory).is_sure()) continue;
    casualties.push_back(
        {guest.guest, fmt::format("other guests may take the last {} first", size_of(guest.memory)),
         false});
  }
}

Forecast::Odds Forecast::odds_of(const Wants& guest, const Room& room, size_t guests,
                                 uint64_t memory) const {
  Odds odds(guest, guests, memory);
  for (const Berth* host : roomiest_first_) {
    if (host->free < guest.memory || odds.is_sure()) break;
    if (room[host->id] && host->suits(guest)) odds.add(*room[host->id]);
  }
  return odds;
}

std::string Forecast::own_obstacle(const LostLease& guest) const {
  if (guest.defined == Defined::kNone)
    return guest.guest.caveat.empty() ? "it has no definition" : guest.guest.caveat;
  if (guest.defined == Defined::kChanging) return "its definition is marked as changing";
  if (guest.state == GuestState::kPaused) return "it is paused";
  if (guest.parked_at != 0 && guest.state != GuestState::kLost) return "it is parked";
  const uint32_t deaths = guest.state == GuestState::kLost
                              ? guest.hosts_lost - view_.lifetimes.power_cuts_of(guest)
                              : deaths_with_its_host(guest);
  if (deaths < give_up_after_) return "";
  return fmt::format("it is given up once {} have died with it", counted(give_up_after_, "host"));
}

// Names the test that the best host fails.
std::string Forecast::lack_of_hosts(const Wants& guest, const Room& room) const {
  enum Passed : uint8_t { kNothing, kRuns, kKind, kLabels, kArrays };
  Passed most = kNothing;
  for (const Berth* host : roomiest_first_) {
    if (!room[host->id]) continue;
    most = std::max(most, !host->can_start(guest)        ? kRuns
                          : !host->has_labels_for(guest) ? kKind
                          : !host->reaches(guest)        ? kLabels
                                                         : kArrays);
    if (most == kArrays) break;
  }
  const std::string& needs = guest.guest->guest.needs;
  const std::string none = needs.empty() ? "no host" : "no host with " + needs;
  switch (most) {
    case kNothing:
      return "no host is left that is not cordoned, and runs tenure-ha of 0.5 or later";
    case kRuns:
      return guest.is_libvirts ? "no host has virsh and a libvirt that starts guests"
                               : "no host has a start command under [ha]";
    case kKind:
      return "no host has " + needs;
    case kLabels:
      return none + " reaches its arrays";
    default:
      return fmt::format("{} has {} free", none, size_of(guest.memory));
  }
}

std::string Forecast::why_is_down(const LostLease& guest) const {
  if (std::string why = own_obstacle(guest); !why.empty()) return why;
  const Wants wants(guest);
  return odds_of(wants, room_, 1, wants.memory).is_possible() ? "" : lack_of_hosts(wants, room_);
}

}  // namespace tenure::ha
