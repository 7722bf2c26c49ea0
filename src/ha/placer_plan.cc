// A placer's decisions.

#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <span>

#include "base/words.h"
#include "ha/placer.h"
#include "ha/wording.h"

namespace tenure::ha {
namespace {

// Room is kept for a guest whose turn here is at most this far off.
constexpr Duration kKeepRoomFor = 10s;
// So many hosts at the head of a guest's line say why it waits, after this long, and this often.
constexpr int kReporters = 3;
constexpr Duration kReportAfter = 3s;
constexpr Duration kReportEvery = 10min;
constexpr Duration kCheckParkedEvery = 25s;
constexpr Duration kLookForRoomEvery = 1s;
constexpr Duration kViewLastsPerPlace = 2s;
// Generations rise by at least one each microsecond.
constexpr Duration kClearlyLater = Placer::kProbation / 2;
// Once a guest is given up, those that died with it are no longer suspects.
constexpr Duration kCulpritClearsFor = 10min;
// So few hosts can leave most of a cluster's estates one after another.
constexpr size_t kSmallCluster = 12;

void ask_about(const LostLease& guest, LostQuery& check) {
  check.names.push_back(guest.name);
  if (std::ranges::count(check.estates, guest.estate) == 0) check.estates.push_back(guest.estate);
}

// A claim that seems to wait for an array holds up only the guests that need that array too.
bool has_a_start_for(const Means& means, DiskSet arrays, size_t backlog = 0) {
  const size_t ahead = std::ranges::count_if(means.claims, [&](DiskSet claim) {
    return !means.late.contains(claim) || (claim & ~arrays).none();
  });
  return ahead < means.starts + backlog;
}

}  // namespace

// The room that a host keeps for guests that may soon need it. Give it the guests in their order.
class Placer::KeptRoom {
 public:
  // A guest whose own host is back had room there, so its size alone holds up no other.
  void await(const Guest& guest, bool is_back) {
    (is_back ? at_home_ : homeless_).push_back(&guest);
  }

  // Whether that guest fits beside all that come before it.
  bool admits(const GuestFacts& guest, uint64_t memory) {
    keep_while(at_home_, [&](const GuestFacts& other) { return other.priority > guest.priority; });
    keep_while(homeless_, [&](const GuestFacts& other) {
      return other.priority > guest.priority || other.memory_bytes > guest.memory_bytes;
    });
    if (guest.memory_bytes == 0 || bytes_ + guest.memory_bytes <= memory) return true;
    in_the_way_ = kept_for_.size();
    return false;
  }
  // Those for whose sake some guest was not admitted.
  std::span<const Guest* const> in_the_way() const { return {kept_for_.data(), in_the_way_}; }

 private:
  void keep_while(std::deque<const Guest*>& awaited, auto comes_before) {
    for (; !awaited.empty() && comes_before(awaited.front()->lost.guest); awaited.pop_front()) {
      kept_for_.push_back(awaited.front());
      bytes_ += awaited.front()->lost.guest.memory_bytes;
    }
  }

  std::deque<const Guest*> at_home_;
  std::deque<const Guest*> homeless_;
  std::vector<const Guest*> kept_for_;
  uint64_t bytes_ = 0;
  size_t in_the_way_ = 0;
};

void Placer::Patience::stop(Time now) {
  if (now > since) turns += to_seconds(now - since) / to_seconds(each);
  since = kNever;
}

Time Placer::Patience::run(Time from, size_t place, Duration turn) {
  since = from;
  each = turn;
  return from + from_seconds((static_cast<double>(place) - turns) * to_seconds(turn)) + 1ms;
}

// Claims that are made together share a ballot. After an outage no other host is idle anyway. And a
// share that waited for a start would be taken by a host that has other uses for the room.
size_t Placer::backlog_for(const Guest& guest, size_t place, const Means& means) const {
  if (packed_for(guest.lost) == view_.self.id) return guests_.size();
  if (place > 0) return 0;
  return estates_.at(guest.lost.estate).is_of_an_outage ? guests_.size() : means.starts;
}

// A host that has failed at it would otherwise wait out its many turns, only to hear of a later
// failure and wait again.
bool Placer::may_have_failed_again(const Guest& guest) const {
  const LostLease& lost = guest.lost;
  return !failed_starts_.empty() && guest.checked < estates_.at(lost.estate).found &&
         failed_starts_.contains({lost.estate, lost.name});
}

Plan Placer::plan(Means means, Time now) {
  Plan plan;
  const auto wake_by = [&](Time time) { plan.next = std::min(plan.next, time); };
  const bool knows_the_culprit = std::ranges::any_of(guests_, [&](const Guest& guest) {
    return deaths_of(guest.lost) >= rules_.give_up_after && now < guest.found + kCulpritClearsFor;
  });

  KeptRoom kept;
  uint64_t for_shares = room_for_shares(means, now, plan);
  for (Guest& guest : guests_) {
    const GuestFacts& facts = guest.lost.guest;
    guest.patience.stop(now);
    if (claimed_.contains(guest.lost.name)) continue;
    if (const Obstacle obstacle = obstacle_to(guest, means); obstacle != Obstacle::kNone) {
      report(obstacle, guest, means, now, plan);
      continue;
    }
    const Watched& estate = estates_.at(guest.lost.estate);
    // A host starts one suspect at a time, so that no guest is given up for its neighbour's fault.
    const bool is_suspect = !knows_the_culprit && is_on_its_last_chance(guest.lost) &&
                            !(estate.is_of_an_outage && estates_.size() > kSmallCluster);
    if (now < guest.paused_until || (is_suspect && means.has_a_suspect)) {
      wake_by(now < guest.paused_until ? guest.paused_until : now + kLookForRoomEvery);
      continue;
    }

    const bool is_a_share = packed_for(guest.lost) == view_.self.id;
    const size_t place = place_beside(guest, means);
    const bool can_begin = has_a_start_for(means, guest.arrays, backlog_for(guest, place, means));
    const auto has_room = [&] {
      return is_a_share || kept.admits(facts, means.memory - std::min(means.memory, for_shares));
    };
    const bool is_its_turn = guest.patience.turns >= static_cast<double>(place);
    if ((is_its_turn && guest.checked == kLongAgo) || may_have_failed_again(guest)) {
      ask_about(guest.lost, plan.check);
    } else if (!is_its_turn) {
      // Nobody can win the lease before its arrays have drained.
      const Time from = std::max({now, estate.found + view_.drain, opens_at(estate)});
      if (can_begin) wake_by(guest.patience.run(from, place, turn()));
      // A new view can put this host far down the line, behind hosts that have kept no room.
      guest.is_near |= guest.place < kKeepers || turn() * guest.place <= kKeepRoomFor;
      if (guest.is_near && !is_a_share) kept.await(guest, estate.is_back);
    } else if (!has_room() || !can_begin || !plan.check.names.empty() || now < estate.claims_open) {
      if (now < estate.claims_open) wake_by(estate.claims_open);
      if (!is_a_share) kept.await(guest, false);
    } else {
      plan.claims.push_back(guest.lost);
      claimed_.insert(guest.lost.name);
      means.claims.push_back(guest.arrays);
      means.memory -= facts.memory_bytes;
      if (is_a_share) for_shares -= facts.memory_bytes;
      means.groups.insert(facts.apart);
      means.has_a_suspect |= is_suspect;
    }
  }

  // Their room is free for the others as soon as they are seen to have gone elsewhere.
  for (const Guest* guest : kept.in_the_way()) {
    const Time due = std::max(guest->checked + turn() / 2, guest->found + view_.drain);
    due <= now ? ask_about(guest->lost, plan.check) : wake_by(due);
  }
  for (auto& [id, watched] : estates_) {
    watched.patience.stop(now);
    if (watched.listed == kLongAgo && has_a_start_for(means, {}))
      wake_by(watched.patience.run(std::max(now, opens_at(watched)), watched.line.least_place(),
                                   turn()));
  }
  return plan;
}

// Of the suspects that died on one host, the last to start is blamed. The others get one more
// chance.
bool Placer::is_given_up(const LostLease& guest) const {
  const uint32_t deaths = deaths_of(guest);
  if (deaths != rules_.give_up_after) return deaths > rules_.give_up_after;
  const auto started_later = [&](const Guest& other) {
    return other.lost.host_id == guest.host_id && deaths_of(other.lost) == deaths &&
           other.lost.generation > guest.generation + kClearlyLater.count();
  };
  return std::ranges::none_of(guests_, started_later);
}

Placer::Obstacle Placer::obstacle_to(const Guest& guest, const Means& means) const {
  if (guest.lost.state == GuestState::kParked) return Obstacle::kParked;
  if (guest.lost.defined != Defined::kReady) return Obstacle::kStale;
  if (is_given_up(guest.lost)) return Obstacle::kKiller;
  if (view_.cordoned) return Obstacle::kCordon;
  if (!rules_.can_start(guest.lost.guest.kind)) return Obstacle::kKind;
  if (!guest.has_its_labels) return Obstacle::kLabel;
  if ((guest.arrays & view_.self.lacks).any()) return Obstacle::kArray;
  return guest.lost.guest.memory_bytes > means.memory ? Obstacle::kRoom : Obstacle::kNone;
}

void Placer::report(Obstacle obstacle, Guest& guest, const Means& means, Time now,
                    Plan& plan) const {
  if (obstacle == Obstacle::kParked) {
    // Only a check shows that `tenure unpark` has let it go, or that the last verdicts have.
    const bool is_due = guest.place < kReporters && now > guest.checked + kCheckParkedEvery;
    if (guest.checked == kLongAgo || is_due) ask_about(guest.lost, plan.check);
    return;
  }
  if (obstacle == Obstacle::kRoom) plan.next = std::min(plan.next, now + kLookForRoomEvery);
  if (obstacle == Obstacle::kCordon || obstacle == Obstacle::kArray)
    plan.view_lasts = std::min<Duration>(plan.view_lasts, kViewLastsPerPlace * (guest.place + 1));
  if (guest.place >= kReporters) return;

  const Duration grace =
      obstacle == Obstacle::kStale ? Duration() : view_.drain + kReportAfter + kReporters * turn();
  const Time due = std::max(guest.found + grace, guest.reported + kReportEvery);
  if (now < due) {
    plan.next = std::min(plan.next, due);
  } else if (guest.checked < std::max(due, now - kReportAfter)) {
    ask_about(guest.lost, plan.check);
  } else {
    plan.warnings.push_back(describe(obstacle, guest, means));
    if (obstacle == Obstacle::kStale || obstacle == Obstacle::kKiller)
      plan.given_up.push_back(guest.lost);
    guest.reported = now;
  }
}

std::string Placer::describe(Obstacle obstacle, const Guest& guest, const Means& means) const {
  const std::string name = title_of(guest.lost);
  const auto waits = [&](std::string_view why) {
    return fmt::format("waiting to start {}: no other host has taken it, and {}", name, why);
  };
  constexpr std::string_view kRemedy = "Start it by hand, or run `tenure lost --forget`";
  switch (obstacle) {
    case Obstacle::kStale:
      return fmt::format(
          "not starting {}: its definition was being changed when {} died. {}", name,
          guest.lost.tries > 0 ? "its host" : "host " + in_quotes(guest.lost.host_name), kRemedy);
    case Obstacle::kKiller:
      return fmt::format("giving up on {}: {} died with it, and it has not run for long since. {}",
                         name, counted(guest.lost.hosts_lost, "host"), kRemedy);
    case Obstacle::kCordon:
      return waits("this host is cordoned");
    case Obstacle::kKind:
      return waits(guest.lost.guest.kind == kLibvirt
                       ? "this host has no virsh, or its libvirt starts no guest"
                       : "this host's [ha] has no start command");
    case Obstacle::kLabel:
      return waits("this host does not have " + in_quotes(guest.lost.guest.needs));
    case Obstacle::kArray:
      return waits(fmt::format("this host does not reach the array of disk {}",
                               fmt::join(places_in(guest.arrays & view_.self.lacks), " or ")));
    default:
      return waits(fmt::format("there is no room here: it needs {} MiB, and {} MiB is free",
                               guest.lost.guest.memory_bytes >> 20, means.memory >> 20));
  }
}

}  // namespace tenure::ha
