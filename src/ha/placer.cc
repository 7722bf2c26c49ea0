// What a placer knows. Its decisions are in placer_plan.cc, and its packing in placer_shares.cc.

#include "ha/placer.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "base/labels.h"

namespace tenure::ha {
namespace {

// Time for the host ahead to hear of a guest and to win its lease.
constexpr Duration kLeastTurn = 300ms;
// In each turn some host reads two sectors for each guest. This keeps that to 10,000 a second.
constexpr Duration kTurnPerGuest = 200us;
constexpr int kDelaysPerTurn = 5;
constexpr Duration kLongestDelay = 2s;
// Tokens are hints, so a crew lists an estate again after this many turns.
constexpr int kTurnsBetweenLists = 3 * Line::kCrew;
constexpr Duration kLongestPause = 5min;
constexpr Duration kPauseAfterClaim = 1s;
constexpr Duration kLongestPausePerPlace = 2s;
constexpr size_t kMostSetbacks = 4;
constexpr Duration kTimeToJoin = 10s;
constexpr Duration kErrorOfUptime = 2s;
// Hosts that fail together were last heard this close, and their estates come as close.
constexpr Duration kTogether = 10s;
// An estate goes while its last guest is being started. If it is back this soon, that has failed,
// and no host has died.
constexpr Duration kHiddenFor = 30s;
// After a power cut, a host has seen the estates by then.
constexpr Duration kOutageSeenWithin = 2min;

// The first failures may be those hosts' own. More of them suggest that the guest is at fault.
Duration pause_after(uint32_t tries) {
  constexpr uint32_t kPromptTries = 3;
  if (tries < kPromptTries) return {};
  return std::min<Duration>(1s * (1 << std::min(tries - kPromptTries, 16U)), kLongestPause);
}

}  // namespace

void Placer::note_delay(Duration delay) {
  delay_ = std::clamp(delay, delay_ * 3 / 4, kLongestDelay);
}

Duration Placer::turn() const {
  return kLeastTurn + kTurnPerGuest * lost_guests_ + kDelaysPerTurn * delay_;
}

// A line may also keep two places for the guest's own host.
size_t Placer::crew_size() const { return std::min(view_.others.size() + 3, Line::kCrew); }

// Each guest of its group that is here already puts this host behind the crew once more. But a host
// that has booted again takes its own guests back as they were.
size_t Placer::place_beside(const Guest& guest, const Means& means) const {
  const LostLease& lost = guest.lost;
  if (lost.guest.apart.empty() || packed_for(lost) == view_.self.id ||
      estates_.at(lost.estate).estate.host_name == view_.self.name)
    return guest.place;
  return guest.place + std::min(means.groups.count(lost.guest.apart), kMostSetbacks) * crew_size();
}

// Each failure puts this host behind the crew once more, so that all the others try first.
size_t Placer::place_for(const Guest& guest) const {
  const LostLease& lost = guest.lost;
  const auto failed = failed_starts_.find({lost.estate, lost.name});
  return place_in_line(guest) + (failed == failed_starts_.end()
                                     ? 0
                                     : std::min(failed->second, kMostSetbacks) * crew_size());
}

// What is left of earlier deaths says nothing about this one.
bool Placer::is_an_outage() const {
  const size_t wave = std::ranges::count_if(
      estates_, [this](const auto& each) { return each.second.first_found >= wave_began_; });
  return ha::is_an_outage(std::max(wave, view_.silent), view_.renewing);
}

// After an outage, turns do not count while the guests' own host may still be joining. Nor do
// they before the hosts of a deal can win.
Time Placer::opens_at(const Watched& watched) const {
  if (watched.line.is_dealt_to_others()) return watched.found + view_.drain;
  return watched.first_found + (watched.is_of_an_outage ? kTimeToJoin : 0s);
}

// Every host counts from when it heard of the failure, and not from when it next looks. Otherwise
// the host that failed would always be the first to try again. A host that is the guest's own, or
// has only just come, may be the one that can start it, so its first try does not wait.
Time Placer::pause_ends(const LostLease& guest) const {
  const Watched& watched = estates_.at(guest.estate);
  const bool is_promising =
      watched.estate.host_name == view_.self.name || view_.joined_at > guest.generation;
  if (is_promising && !failed_starts_.contains({guest.estate, guest.name})) return kLongAgo;
  return watched.found + pause_after(guest.tries);
}

void Placer::draw_lines() {
  const size_t hosts = std::max(view_.renewing, view_.silent);
  const bool is_outage = is_an_outage();
  std::optional<Generation> unheard;  // The last death that has brought no estate so far.
  for (const HostId id : view_.failed) {
    if (!estates_.contains(id)) unheard = std::max(unheard, {view_.lifetimes.death_of(id)});
  }
  for (auto& [id, watched] : estates_) {
    watched.is_of_an_outage |= is_outage && watched.first_found >= wave_began_;
    watched.is_back = is_guessing_ || view_.find(watched.estate.host_name) != 0;
    // A claim takes its room for good, and the next verdict may bring a guest that matters more.
    const bool expects_more =
        unheard && *unheard + kTogether.count() > view_.lifetimes.death_of(id);
    watched.claims_open = expects_more ? watched.first_found + view_.drain : kLongAgo;
    watched.line = watched.is_of_an_outage && watched.is_back && hosts > Line::kCrew
                       ? Line::behind_home(view_, watched.estate, hosts)
                       : Line(view_, watched.estate, watched.is_of_an_outage);
  }
  for (Guest& guest : guests_) guest.place = place_for(guest);
  sort_guests();
}

// A maintenance stops only the daemon. What was found before it must not seem to have waited.
void Placer::begin_anew(Time now) {
  for (auto& [id, watched] : estates_)
    watched = {watched.estate, false, Line({}, watched.estate, false), now, now};
  hidden_.clear();
  guests_.clear();
  packing_ = {};
  booted_ = wave_began_ = last_death_ = now;
}

void Placer::set_view(View view, Time now) {
  view_ = std::move(view);
  const auto was_found_before_the_join = [&](const auto& each) {
    return view_.uptime && each.second.first_found + kErrorOfUptime < now - *view_.uptime;
  };
  if (std::ranges::any_of(estates_, was_found_before_the_join)) begin_anew(now);
  has_seen_a_mark_lapse_ = false;
  viewed_ = now;
  is_guessing_ = false;
  draw_lines();
}

void Placer::guess_view(View own, size_t hosts) {
  view_ = {.self = std::move(own.self), .renewing = hosts, .drain = own.drain};
  is_guessing_ = true;
}

bool Placer::set_estates(const std::vector<Estate>& estates, Time now) {
  if (booted_ == kNever) booted_ = now;
  lost_guests_ = 0;
  std::set<HostId> news;
  std::map<HostId, Watched> before = std::exchange(estates_, {});
  std::erase_if(hidden_, [&](const auto& each) { return now > each.second.found + kHiddenFor; });
  before.merge(hidden_);
  for (const Estate& estate : estates) {
    if (estate.defined == 0) continue;
    lost_guests_ += estate.defined;
    auto known = before.extract(estate.host_id);
    if (known && known.mapped().estate.token == estate.token) {
      estates_.insert(std::move(known));
      continue;
    }
    news.insert(estate.host_id);
    if (!known && now > std::exchange(last_death_, now) + kTogether) wave_began_ = now;
    estates_.emplace(estate.host_id, Watched{estate, known && known.mapped().is_of_an_outage,
                                             Line({}, estate, false),
                                             known ? known.mapped().first_found : now, now});
  }
  for (auto& [id, watched] : before) {
    if (std::exchange(watched.estate.token, 0) != 0) watched.found = now;
  }
  hidden_ = std::move(before);
  std::erase_if(guests_, [&](const Guest& guest) { return !estates_.contains(guest.lost.estate); });
  if (news.empty()) return false;
  // A check can show a failed start just before the token does.
  for (Guest& guest : guests_) {
    if (guest.lost.tries > 0 && now < guest.found + kTogether && news.contains(guest.lost.estate))
      guest.paused_until = std::max(guest.paused_until, pause_ends(guest.lost));
  }

  // An old view still has the dead. With them, this host could miss that it is in a crew.
  std::erase_if(view_.others, [&](const View::Peer& peer) {
    return now > viewed_ + kTimeToJoin && news.contains(peer.id) &&
           estates_.at(peer.id).estate.host_name == peer.name;
  });
  is_guessing_ |= now < booted_ + kOutageSeenWithin && view_.silent > Line::kCrew && is_an_outage();
  draw_lines();
  if (is_guessing_ && is_an_outage()) return false;
  return Line::crews_overlap(view_, news.size()) || std::ranges::any_of(news, [this](HostId id) {
           return estates_.at(id).line.least_place() < Line::kCrew;
         });
}

bool Placer::is_due(const Watched& watched, Time now) const {
  const size_t place = watched.line.least_place();
  const bool is_old = place < Line::kCrew ? now >= watched.listed + kTurnsBetweenLists * turn()
                                          : watched.listed == kLongAgo;
  return is_old && watched.patience.turns >= static_cast<double>(place);
}

// A host that is back starts its own guests at once, long before its turn at those of a host that
// stays down. So it must know by then whether those matter more.
std::vector<HostId> Placer::to_list(Time now) const {
  std::vector<HostId> due;
  for (const auto& [id, watched] : estates_) {
    const bool keeps_room = watched.is_of_an_outage && watched.line.least_place() < kKeepers;
    if (is_due(watched, now) || (keeps_room && !watched.is_previewed)) due.push_back(id);
  }
  return due;
}

bool Placer::must_place(Time now) const {
  return std::ranges::any_of(estates_, [&](const auto& each) {
    const Watched& watched = each.second;
    return is_due(watched, now) && (!is_guessing_ || watched.estate.host_name != view_.self.name);
  });
}

void Placer::learn(const LostQuery& query, std::vector<LostLease> lost, Time now) {
  // An unchecked list can have a guest once for each host that has died with it.
  std::ranges::sort(lost, {}, &LostLease::generation);
  std::unordered_map<std::string, LostLease> news;
  std::unordered_map<std::string, double> numbers;
  std::map<HostId, double> counts;
  for (LostLease& lease : lost) {
    if (estates_.contains(lease.estate)) news[lease.name] = lease;
    if (query.unchecked) numbers[lease.name] = counts[lease.estate]++;
  }

  const std::unordered_set<std::string_view> names(query.names.begin(), query.names.end());
  std::vector<Guest> kept;
  for (Guest& guest : guests_) {
    const auto found = news.find(guest.lost.name);
    if (found == news.end()) {
      const bool was_asked_for = std::ranges::count(query.estates, guest.lost.estate) > 0 &&
                                 (names.empty() || names.contains(guest.lost.name));
      if (!was_asked_for) kept.push_back(std::move(guest));
    } else if (query.unchecked ? found->second.generation <= guest.lost.generation
                               : found->second == guest.lost) {
      guest.checked = query.unchecked ? kLongAgo : now;
      news.erase(found);
      kept.push_back(std::move(guest));
    } else if (guest.lost.state == GuestState::kParked && found->second.parked_at != 0) {
      has_seen_a_mark_lapse_ = true;
    }
  }
  guests_ = std::move(kept);

  for (auto& [name, lease] : news) {
    const Watched& watched = estates_.at(lease.estate);
    const bool is_first_list = query.unchecked && watched.listed == kLongAgo;
    guests_.push_back(
        {.lost = lease,
         .arrays = arrays_of(lease),
         .has_its_labels = std::ranges::includes(rules_.labels, labels_in(lease.guest.needs)),
         .depth = query.unchecked ? std::optional(numbers.at(name) / counts.at(lease.estate))
                                  : std::nullopt,
         .patience = {is_first_list ? watched.patience.turns : 0},
         .found = now,
         .paused_until = pause_ends(lease),
         .checked = query.unchecked ? kLongAgo : now});
    guests_.back().place = place_for(guests_.back());
  }
  if (!news.empty()) sort_guests();
  if (!query.unchecked) return;
  for (const HostId id : query.estates) {
    Watched& watched = estates_.at(id);
    watched.is_previewed = true;
    if (is_due(watched, now)) watched.listed = now;
  }
}

// Guests that were started together are neighbours on the disks.
void Placer::sort_guests() {
  std::ranges::sort(guests_, [](const Guest& a, const Guest& b) {
    const GuestFacts& one = a.lost.guest;
    const GuestFacts& other = b.lost.guest;
    return std::tie(other.priority, other.memory_bytes, a.place, a.lost.generation, a.lost.name) <
           std::tie(one.priority, one.memory_bytes, b.place, b.lost.generation, b.lost.name);
  });
}

void Placer::note_end(const LostLease& claim, End end, Time now) {
  claimed_.erase(claim.name);
  packing_.shares.erase(claim.name);
  if (end == End::kFailed) {
    if (now > std::exchange(last_failed_, now) + 2 * kLongestPause) failed_starts_.clear();
    ++failed_starts_[{claim.estate, claim.name}];
  }
  const auto guest = std::ranges::find_if(
      guests_, [&](const Guest& known) { return known.lost.name == claim.name; });
  if (guest == guests_.end()) return;
  if (end == End::kRuns && guest->lost == claim) {
    guests_.erase(guest);
    return;
  }
  guest->place = place_for(*guest);
  guest->patience = {};
  guest->is_near = false;
  guest->checked = kLongAgo;
  // A lease that nobody can win, as for want of a drain, is left more and more to the first in
  // line.
  const Duration per_place = std::min((now - guest->found) / 8, kLongestPausePerPlace);
  const auto place = static_cast<int64_t>(std::min(guest->place, Line::kCrew));
  guest->paused_until = now + kPauseAfterClaim + (end == End::kNotWon ? per_place * place : 0s);
}

}  // namespace tenure::ha
