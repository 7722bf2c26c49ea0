// What a placer knows. Its decisions are in placer_plan.cc.

#include "ha/placer.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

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

// Each failure puts this host behind the crew once more, so that all the others try first.
size_t Placer::place_for(const Guest& guest) const {
  const LostLease& lost = guest.lost;
  // A line may also keep two places for the guest's own host.
  const size_t crew = std::min(view_.others.size() + 3, Line::kCrew);
  const auto failed = failed_starts_.find({lost.estate, lost.name});
  return estates_.at(lost.estate).line.place_for(lost, guest.depth) +
         (failed == failed_starts_.end() ? 0 : std::min(failed->second, kMostSetbacks) * crew);
}

bool Placer::is_an_outage() const {
  return 2 * std::max(estates_.size(), view_.silent) > view_.renewing + 1;
}

// After an outage, turns do not count while the guests' own host may still be joining. Nor do
// they before the hosts of a deal can win.
Time Placer::opens_at(const Watched& watched) const {
  if (watched.line.is_dealt_to_others()) return watched.found + view_.drain;
  return watched.found + (watched.is_of_an_outage ? kTimeToJoin : 0s);
}

void Placer::draw_lines() {
  const size_t hosts = std::max(view_.renewing, view_.silent);
  for (auto& [id, watched] : estates_) {
    watched.is_of_an_outage |= is_an_outage();
    const bool is_back = is_guessing_ || view_.find(watched.estate.host_name) != 0;
    watched.line = watched.is_of_an_outage && is_back && hosts > Line::kCrew
                       ? Line::behind_home(view_, watched.estate, hosts)
                       : Line(view_, watched.estate, watched.is_of_an_outage);
  }
  for (Guest& guest : guests_) guest.place = place_for(guest);
  sort_guests();
}

void Placer::set_view(View view, Time now) {
  view_ = std::move(view);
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
  for (const Estate& estate : estates) {
    if (estate.defined == 0) continue;
    lost_guests_ += estate.defined;
    auto known = before.extract(estate.host_id);
    if (known && known.mapped().estate.token == estate.token) {
      estates_.insert(std::move(known));
      continue;
    }
    news.insert(estate.host_id);
    estates_.emplace(estate.host_id, Watched{estate, known && known.mapped().is_of_an_outage,
                                             Line({}, estate, false), now});
  }
  std::erase_if(guests_, [&](const Guest& guest) { return !estates_.contains(guest.lost.estate); });
  if (news.empty()) return false;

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

std::vector<HostId> Placer::to_list(Time now) const {
  std::vector<HostId> due;
  for (const auto& [id, watched] : estates_) {
    const size_t place = watched.line.least_place();
    const bool is_old = place < Line::kCrew ? now >= watched.listed + kTurnsBetweenLists * turn()
                                            : watched.listed == kLongAgo;
    if (is_old && watched.patience.turns >= static_cast<double>(place)) due.push_back(id);
  }
  return due;
}

bool Placer::must_place(Time now) const {
  return std::ranges::any_of(to_list(now), [this](HostId id) {
    return !is_guessing_ || estates_.at(id).estate.host_name != view_.self.name;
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
    }
  }
  guests_ = std::move(kept);

  for (auto& [name, lease] : news) {
    const Watched& watched = estates_.at(lease.estate);
    const bool is_first_list = query.unchecked && watched.listed == kLongAgo;
    guests_.push_back({.lost = lease,
                       .arrays = arrays_of(lease),
                       .depth = query.unchecked
                                    ? std::optional(numbers.at(name) / counts.at(lease.estate))
                                    : std::nullopt,
                       .patience = {is_first_list ? watched.patience.turns : 0},
                       .found = now,
                       .paused_until = now + pause_after(lease.tries),
                       .checked = query.unchecked ? kLongAgo : now});
    guests_.back().place = place_for(guests_.back());
  }
  if (!news.empty()) sort_guests();
  for (const HostId id : query.estates) {
    if (query.unchecked) estates_.at(id).listed = now;
  }
}

// Guests that were started together are neighbours on the disks.
void Placer::sort_guests() {
  std::ranges::sort(guests_, [](const Guest& a, const Guest& b) {
    return std::tie(b.lost.guest.priority, a.place, a.lost.generation, a.lost.name) <
           std::tie(a.lost.guest.priority, b.place, b.lost.generation, b.lost.name);
  });
}

void Placer::note_end(const LostLease& claim, End end, Time now) {
  claimed_.erase(claim.name);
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
  guest->checked = kLongAgo;
  // A lease that nobody can win, as for want of a drain, is left more and more to the first in
  // line.
  const Duration per_place = std::min((now - guest->found) / 8, kLongestPausePerPlace);
  const auto place = static_cast<int64_t>(std::min(guest->place, Line::kCrew));
  guest->paused_until = now + kPauseAfterClaim + (end == End::kNotWon ? per_place * place : 0s);
}

}  // namespace tenure::ha
