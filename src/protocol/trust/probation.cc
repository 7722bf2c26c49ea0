#include "protocol/trust/probation.h"

#include <algorithm>
#include <map>

#include "base/backoff.h"
#include "protocol/core/rings.h"
#include "protocol/core/wall_floor.h"
#include "protocol/trust/rises.h"

namespace tenure {
namespace {

// One look takes in the hosts among so many neighbouring IDs.
constexpr HostId kIdsInALook = 16;
constexpr HostId kMostIdsOfASmallFleet = 256;
constexpr int kLooksPerRenewal = 8;
// Hosts that have not proved to vote after so many renewals make way for others.
constexpr int kRenewalsInATurn = 3;
constexpr int kLooksInATurn = 3;
constexpr Duration kLongestRest = 2s;
constexpr Duration kLookAtDrainsEvery = 250ms;
// In a large fleet, most hosts wait nearly this long for another's drain check.
constexpr Duration kLastTurnToDrain = 10s;

class Probation {
 public:
  Probation(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {
    for (const HostId id : roster.live_ids()) shown_[id] = roster.record(id).stamp.epoch;
  }

  Task<> serve() {
    if (shown_.empty()) co_return;
    if (scheduler_.defends("newcomers-wait-for-a-voter") && !co_await hear_from_the_hosts())
      co_await outlast_the_hosts();
    if (scheduler_.defends("newcomers-compare-the-disks-again")) co_await compare_disks();
  }

 private:
  // As a fleet boots, each host knows of only a few of the others.
  bool is_large() const { return roster_.are_many() || roster_.size() > kMostIdsOfASmallFleet; }
  bool is_drained_for(HostId id, Epoch epoch) const {
    return roster_.retired(id, epoch) && (must_drain() & ~roster_.drained(id)).none();
  }
  bool have_all_ended() const {
    return std::ranges::all_of(shown_, [this](const auto& host) {
      return roster_.record(host.first).left || is_drained_for(host.first, host.second);
    });
  }
  // One sick array must not hold up the leases on the others.
  DiskSet must_drain() const {
    const DiskSet quick = disks_.taking_writes() & ~disks_.slow();
    return disks_.is_majority(quick) ? quick : disks_.taking_writes();
  }
  Time reset_by() const { return connected_ + disks_.longest_span().fence_with_drift(); }
  Time last_connected(DiskSet among) const {
    Time last = kLongAgo;
    for (const size_t place : places_in(among & disks_.usable()))
      last = std::max(last, disks_[place].session_opened());
    return last != kLongAgo ? last : scheduler_.now();
  }

  // Returns false if a fence time passes with no word.
  Task<bool> hear_from_the_hosts() {
    const Duration least_rest = disks_.timers().renew / kLooksPerRenewal;
    for (const Time began = scheduler_.now();;) {
      const bool is_last = scheduler_.now() >= reset_by();
      if (co_await look() || have_all_ended()) co_return true;
      if (is_last) co_return false;
      // After a power loss the whole fleet waits here, and nobody has anything to say.
      const Duration rest = std::min((scheduler_.now() - began) / 4, kLongestRest);
      co_await scheduler_.sleep_until(
          std::min(scheduler_.now() + std::max(least_rest, is_large() ? rest : 0us), reset_by()));
    }
  }

  // Reads a few hosts' pulses from every disk. Returns whether one of them has proved to vote.
  Task<bool> look() {
    if (--looks_left_ <= 0 && scheduler_.now() >= turn_ends_ && !is_last_turn()) choose_hosts();
    const Layout& layout = disks_.layout();
    Ranges ranges;
    if (!roster_.are_many()) add_records(add_notices(ranges, layout, watched_), layout, watched_);
    add_rings(ranges, layout, watched_, 2);
    const Reading reading = co_await roster_.read(ranges, From::kAll);
    bool heard = false;
    for (const HostId id : watched_) {
      for (const size_t place : places_in(reading.answered())) heard |= votes(reading, id, place);
    }
    co_return heard;
  }

  // Other hosts' pulses might not rise twice in the time that is left. These may yet come to vote.
  bool is_last_turn() const {
    return turns_ > 0 && scheduler_.now() + length_of_a_turn() > reset_by() &&
           scheduler_.defends("probation-begins-no-turn-too-late");
  }

  void choose_hosts() {
    looks_left_ = kLooksInATurn;
    turn_ends_ = scheduler_.now() + length_of_a_turn();
    const std::vector<HostId>& live = roster_.live_ids();
    if (live.empty()) return;
    watched_ = live;
    if (!is_large()) return;
    // In a crowd, the lowest IDs are the first to vote.
    const size_t among =
        turns_++ % 2 == 0 ? std::min<size_t>(live.size(), 2 * kIdsInALook) : live.size();
    const HostId part = live[scheduler_.random() % among] / kIdsInALook;
    std::erase_if(watched_, [part](HostId id) { return id / kIdsInALook != part; });
  }

  Duration length_of_a_turn() const {
    return kRenewalsInATurn *
           (disks_.slow().any() ? disks_.timers().slow_renew() : disks_.timers().renew);
  }

  // Disks may have been restored to different moments, so rises count on each by itself.
  bool votes(const Reading& reading, HostId id, size_t place) {
    Pulse newest;
    for (const size_t slot : {0, 1}) {
      const SectorNo sector = disks_.layout().pulse(id, slot);
      if (!reading.intact(sector)[place]) return false;
      const SectorView copy = reading.copy(place, sector);
      if (stamp_of(copy) > newest.stamp) newest = decode_pulse(copy);
    }
    Rises& rises = rises_[{id, place}];
    rises.note(newest.stamp);
    return rises.show_new(newest.stamp) && newest.votes;
  }

  // A verdict on one of them came a fence time after the disks can have been restored, so the drain
  // that follows it will do for all.
  Task<> outlast_the_hosts() {
    scheduler_.reached("probation: outlasted the hosts that the disks showed");
    if (scheduler_.defends("newcomers-follow-the-wall-clock")) follow_wall_clock(disks_, roster_);
    if (!scheduler_.defends("newcomers-drain-for-the-outlasted")) co_return;
    const auto is_drained = [this] {
      const auto will_do = [this](const auto& one) {
        return is_drained_for(one.first, one.second);
      };
      return disks_.is_majority(must_drain()) &&
             ((must_drain() & ~disks_.drained_since(reset_by())).none() ||
              std::ranges::any_of(shown_, will_do));
    };
    const Duration turn = is_large() ? stagger(scheduler_, shown_.size(), kLastTurnToDrain) : 0us;
    while (!is_drained()) {
      if (scheduler_.now() >= reset_by() + turn) disks_.drain_since(reset_by(), must_drain());
      if (!co_await disks_.changed().until(is_drained, scheduler_.now() + kLookAtDrainsEvery)) {
        Ranges notices;
        co_await roster_.read(add_notices(notices, disks_.layout(), watched_), From::kOne);
      }
    }
  }

  // A snapshot with no WWID shows only once it is two renewals old. This host may have been frozen
  // since it last looked, or have connected again while it waited for an ID.
  Task<> compare_disks() {
    const DiskSet unnamed =
        disks_.where([this](size_t d) { return disks_[d].label().wwid.empty(); });
    if (!disks_.is_majority(unnamed)) co_return;
    co_await roster_.changed().until([this] { return roster_.board().has_joined(); });
    if (have_all_ended()) co_return;
    co_await scheduler_.sleep_until(last_connected(unnamed) + 2 * disks_.timers().renew);
    turn_ends_ = kNever;
    co_await look();
    co_await roster_.divergence().settle();
  }

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Time connected_ = last_connected(disks_.all());
  std::map<HostId, Epoch> shown_;
  std::vector<HostId> watched_ = roster_.live_ids();
  Time turn_ends_ = kLongAgo;
  size_t turns_ = 0;
  int looks_left_ = 0;
  std::map<std::pair<HostId, size_t>, Rises> rises_;  // By ID and disk.
};

}  // namespace

// With one disk, every host has checked in before this one can join.
Task<> serve_probation(Disks& disks, Roster& roster, Task<> first_survey) {
  if (disks.size() > 1) {
    co_await first_survey;
    Probation probation(disks, roster);
    if (roster.is_on_probation()) co_await probation.serve();
  }
  roster.end_probation();
}

void follow_wall_clock(const Disks& disks, Roster& roster) {
  Scheduler& scheduler = disks.scheduler();
  if (!scheduler.defends("generations-follow-the-wall-clock")) return;
  roster.clock().leap_once(wall_floor(disks.cluster(), scheduler.wall_time()), kLongestWallLeap);
}

}  // namespace tenure
