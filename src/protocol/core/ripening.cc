#include "protocol/core/ripening.h"

#include "protocol/roster/rings.h"
#include "protocol/roster/witnesses.h"
#include "protocol/trust/census.h"
#include "protocol/trust/laggards.h"
#include "protocol/trust/rises.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kReadTheGiverEvery = 250ms;
constexpr Duration kReadPulsesEvery = 1100ms;
// A disk may look well, and yet fail each round. Further rounds then wait for the claim's age.
constexpr int kMostEarlyRounds = 2;
constexpr int kMostRoundsInAnOverload = 8;
// Pulses take turns in the first two slots. The rest of a ring is read only for the last few hosts.
constexpr size_t kMostWholeRings = 16;
constexpr Duration kMostSkew = 2s;
constexpr Duration kTurnToDrain = 50ms;  // For each host.
constexpr size_t kMostWitnesses = 4;
// More would crowd a narrow array, if each took its own check-ins as a disk went.
constexpr size_t kMostThatCheckAtOnce = 16;

LossWatch::Gaps together(std::span<const LossWatch::Gaps> each) {
  LossWatch::Gaps all{.began = kNever};
  for (const LossWatch::Gaps& gaps : each)
    all = {std::min(all.began, gaps.began), std::max(all.ended, gaps.ended)};
  return all;
}

}  // namespace

Ripening::Ripening(Disks& disks, Roster& roster, Membership& member, Doubts& doubts)
    : disks_(disks), roster_(roster), member_(member), doubts_(doubts) {
  if (member.missed_hosts().until != kLongAgo) reads_.spawn(drain_for_missed_hosts());
  reads_.spawn(keep_ahead_of_leave());
}

// Claims wait for leave to ripen, and that is time enough for a check. Otherwise each host's first
// claim would find that it needs one, and take a second round just as the backlog comes in.
Task<> Ripening::keep_ahead_of_leave() {
  for (;; co_await scheduler_.sleep(time_to_ripen())) {
    co_await disks_.changed().until([this] {
      if (disks_.soon_passed_over().none()) return false;
      // With a cache, a young host knows of only a few others.
      const bool may_be_more =
          disks_.layout().has_cache() && disks_.layout().host_ids > 4 * kMostThatCheckAtOnce;
      return needs_a_census(disks_, roster_) ||
             (roster_.live_ids().size() <= kMostThatCheckAtOnce && !may_be_more);
    });
    Bid::Ripeness ripeness{.searched = scheduler_.now()};
    ripeness.used = disks_.in_use() & ~disks_.soon_passed_over();
    // Every host has had a start, so for that alone a whole fleet would race to take the census.
    const bool has_had_a_gap = std::ranges::any_of(places_in(ripeness.used), [this](size_t d) {
      return member_.pulses().watch(d).gaps(scheduler_.now(), disks_).ended > checked_until_;
    });
    if (has_had_a_gap || !needs_a_census(disks_, roster_)) start_any_check(ripeness);
  }
}

// Returns whether one is needed.
bool Ripening::start_any_check(const Bid::Ripeness& ripeness) {
  const Time ended = together(unchecked_gaps(ripeness)).ended;
  if (ended <= checked_until_) return false;
  if (scheduler_.now() >= ended && !std::exchange(is_checking_, true))
    tasks_.spawn(check(ripeness));
  return true;
}

Duration Ripening::time_to_ripen() const {
  const Duration time = tenure::time_to_ripen(disks_.timers());
  return time + drift_allowance(time);
}

// A disk that is declared gone counts as used, since no rival has it either. But a rival learns
// that from the marks, and a short rollback could erase the news. So it counts only after the time
// to ripen.
bool Ripening::shares_two_with_all(DiskSet used) {
  const Time now = scheduler_.now();
  DiskSet unused = disks_.all() & ~used;
  for (size_t place = 0; place < disks_.size(); ++place) {
    std::optional<Time>& since = gone_since_[place];
    since = disks_.gone()[place] ? std::optional(since.value_or(now)) : std::nullopt;
    if (since && *since + time_to_ripen() < now) unused.reset(place);
  }
  return leaves_two_in_common(disks_, unused);
}

DiskSet Ripening::excused() const {
  const std::optional<Disks::Leave> leave = disks_.leave();
  if (!leave || !is_leave_ripe(disks_, leave->shown)) return {};
  // A survey ignores a host that has had its verdict, which a rollback can make early. So this host
  // must be as sure of those verdicts as a ripe claim would make it.
  Bid::Ripeness ripeness{.searched = scheduler_.now()};
  ripeness.used = leave->needed;
  const bool has_a_gap = !unchecked_gaps(ripeness).empty();
  if ((has_a_gap || !is_watched(leave->needed, leave->shown)) &&
      scheduler_.defends("leave-needs-sure-verdicts"))
    return {};
  return disks_.all() & ~leave->needed;
}

bool Ripening::is_watched(DiskSet disks, Time until) const {
  return checked_until_ >= until || std::ranges::all_of(places_in(disks), [&](size_t place) {
           return member_.pulses().watch(place).until() >= until;
         });
}

// From then on, surveys find that this host goes without that disk, or its claim is there.
Time Ripening::lost_at(size_t place, const Bid::Ripeness& ripeness) const {
  const Time lost = std::min(
      {disks_[place].last_answer(), member_.pulses().skipped_since(place), ripeness.searched});
  return std::max(lost, joined_);
}

void Ripening::note_first_round(Bid& bid) {
  bid.ripeness = {.claimed = bid.sight.read_at,
                  .searched = scheduler_.now(),
                  .version = member_.mirror().newest()};
  bid.ripeness.used = bid.sight.used;
}

bool Ripening::begin_round(Bid& bid) {
  const bool is_old = !tries_every_disk(bid) && is_old_and_sure(bid);
  bid.ripeness.ripe_at = is_old ? scheduler_.now() : kLongAgo;
  ++bid.ripeness.later_rounds;
  return is_old;
}

// Three kinds of claim need not ripen:
//
// - A reader's that joins this host's share and adds no image disk, since it writes nothing.
// - One whose rounds have together used enough disks to share two with any majority.
// - A repair's. It guards no image, and hosts that need the new disk are reset if it is late.
bool Ripening::is_needed(const Bid& bid) {
  const bool writes = bid.joins == 0 || ((bid.image_disks & ~bid.shared_disks).any() &&
                                         scheduler_.defends("added-image-disks-ripen"));
  return writes && !bid.is_for_a_repair &&
         (!shares_two_with_all(bid.ripeness.used) || is_draining(bid)) &&
         scheduler_.defends("claims-ripen");
}

// A check that can pass is part of ripening, so that a request with no wait sees it through.
bool Ripening::is_draining(const Bid& bid) {
  return (doubts_.drain(bid) & disks_.taking_writes()).any();
}

bool Ripening::is_ripe(const Bid& bid) {
  return !is_needed(bid) || bid.ripeness.ripe_at >= bid.ripeness.claimed + time_to_ripen();
}

Task<> Ripening::let_entry_ripen(std::string lease) {
  Mirror& mirror = member_.mirror();
  const Mirror::Version version = mirror.newest();
  co_await mirror.await_durable(version);
  co_await mirror.await_the_rest(version);
  if (shares_two_with_all(mirror.holders(version) | excused()) ||
      !scheduler_.defends("added-image-disks-ripen") || !scheduler_.defends("claims-ripen"))
    co_return;
  co_await scheduler_.sleep(time_to_ripen());
  if (const Entry* entry = member_.ledger().find(lease)) member_.write(Entry(*entry));
  co_await mirror.await_durable(mirror.newest());
}

// Check-ins would add to an overload, and take longer than more rounds on every disk.
bool Ripening::tries_every_disk(const Bid& bid) const {
  return disks_.are_all_behind() && bid.ripeness.later_rounds < kMostRoundsInAnOverload;
}

bool Ripening::is_due(Bid& bid) {
  if (tries_every_disk(bid)) {
    tasks_.cancel();
    is_checking_ = false;
    return !is_draining(bid);
  }
  const DiskSet has_claim = member_.mirror().holders(bid.ripeness.version);
  const DiskSet at_hand = (has_claim & disks_.keeping_up() & ~disks_.slow()) | excused();
  const bool may_use_more = bid.ripeness.later_rounds < kMostEarlyRounds && !is_draining(bid) &&
                            shares_two_with_all(bid.ripeness.used | at_hand);
  return may_use_more || is_old_and_sure(bid);
}

Task<> Ripening::await_due(Bid& bid) {
  scheduler_.reached("ripening: a claim waited");
  const Time old = bid.ripeness.claimed + time_to_ripen();
  // The check-ins would give way to this very takeover.
  std::optional<Disks::Hurry> hurry;
  if (bid.urgent) hurry.emplace(disks_);
  Tasks listening;
  if (bid.ripeness.unheard_giver != 0) listening.spawn(hear_the_giver(bid.ripeness));
  while (!is_due(bid)) {
    const Time now = scheduler_.now();
    co_await checked_.wait(now < old ? std::min(old, now + kLookEvery) : now + kLookEvery);
  }
}

// The close of an offer does not ripen, so a short rollback can open it again:
//
//     The giver, on A and B        B                 a presenter, on B and C
//     closes its offer
//                                  goes back         finds the offer open
//
// Any later holder was granted before this claim, and after the close was saved. So a pulse that
// the giver makes from now on names a record with the close.
Task<> Ripening::hear_the_giver(Bid::Ripeness& ripeness) {
  const std::array ids{ripeness.unheard_giver};
  const HostId id = ids.front();
  std::optional<Generation> named;
  for (Rises rises;; co_await scheduler_.sleep(kReadTheGiverEvery)) {
    const Layout& layout = disks_.layout();
    Ranges ranges;
    add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids);
    co_await roster_.read(std::move(ranges), From::kMajority);
    const Pulse& pulse = roster_.pulse(id);
    rises.note(pulse.stamp);
    if (!named && (rises.show_new(pulse.stamp) || has_renewed_since(id, ripeness.searched)))
      named = pulse.saved;
    if (!may_run(roster_, id) || (named && roster_.record(id).highest >= *named)) break;
  }
  ripeness.unheard_giver = 0;
  checked_.notify();
}

// Peers may have leave to pass over a disk that this host needs, from a survey that had not yet
// learnt of its loss of another. Such leave is of use only once the marks have shown it for the
// time to ripen. So this reads them that long after the loss.
bool Ripening::has_read_the_marks(Bid::Ripeness& ripeness) {
  if (ripeness.looked != kNever) return true;
  Time shown = kLongAgo;
  for (const size_t place : places_in(disks_.in_use() & ~ripeness.used))
    shown = std::max(shown, lost_at(place, ripeness) + time_to_ripen());
  if (marks_read_.began >= shown) {
    ripeness.looked = std::max(ripeness.searched, marks_read_.ended);
    return true;
  }
  if (scheduler_.now() >= shown && !std::exchange(marks_read_.is_under_way, true))
    reads_.spawn(read_the_marks());
  return false;
}

Task<> Ripening::read_the_marks() {
  const Reading reading =
      co_await roster_.read({disks_.layout().marks()}, {From::kMajority, Lane::kBallot});
  marks_read_ = {reading.started(), scheduler_.now()};
}

bool Ripening::is_old_and_sure(Bid& bid) {
  const Bid::Ripeness& ripeness = bid.ripeness;
  const Time now = scheduler_.now();
  const bool is_old = now >= ripeness.claimed + time_to_ripen();
  const bool has_looked = has_read_the_marks(bid.ripeness);
  // On a slow disk there would be new gaps by then, and a second round of check-ins.
  if (!has_looked && (disks_.slow() & ripeness.used).any()) return false;
  if (start_any_check(ripeness) || ripeness.unheard_giver != 0) return false;
  return has_looked && is_watched(ripeness.used, ripeness.looked) && is_old && !is_draining(bid);
}

// For a time whose start is unknown.
LossWatch::Gaps Ripening::gap_until(Time end) const {
  return {scheduler_.defends("a-silent-host-may-predate-a-gap") ? kLongAgo : end, end};
}

// A peer that was watching the disk as this host's pulses began there answers for some time before.
Time Ripening::unwatched_until(size_t place) const {
  const Time own = member_.pulses().watch(place).unwatched_until();
  return witnessed_[place].until == own ? witnessed_[place].since : own;
}

void Ripening::note_witness(HostId id, DiskSet used) {
  for (const size_t place : places_in(used)) {
    const Time own = member_.pulses().watch(place).unwatched_until();
    const Duration time = 1s * roster_.pulse(id).watched[place];
    const Time since = scheduler_.now() - time + drift_allowance(time);
    if (since < unwatched_until(place) &&
        has_renewed_since(id, own + LossWatch::word_lag(disks_.timers())) &&
        scheduler_.defends("a-witness-closes-a-start"))
      witnessed_[place] = {since, own};
  }
}

// Whether it is too soon to have had such a word, for some disk.
bool Ripening::expects_a_witness(DiskSet used) const {
  const Timers& timers = disks_.timers();
  const Duration wait = LossWatch::word_lag(timers) + kMostSkew + timers.renew + kReadPulsesEvery;
  return std::ranges::any_of(places_in(used), [&](size_t place) {
    const Time own = member_.pulses().watch(place).unwatched_until();
    return own > checked_until_ && witnessed_[place].until != own && scheduler_.now() < own + wait;
  });
}

// It asks those that have watched for longest.
Task<> Ripening::hear_witnesses(DiskSet used) {
  const Time now = scheduler_.now();
  std::vector<HostId> ids = roster_.live_ids();
  std::erase(ids, member_.id());
  std::ranges::sort(ids, std::greater(), [&](HostId id) {
    uint8_t least = UINT8_MAX;
    for (const size_t place : places_in(used))
      least = std::min(least, roster_.pulse(id).watched[place]);
    return std::tuple(last_pulse_of(id) + 2 * time_to_ripen() > now, least, id);
  });
  ids.resize(std::min(ids.size(), kMostWitnesses));
  if (ids.empty()) co_return;
  std::ranges::sort(ids);
  Ranges pulses;
  co_await roster_.read(add_rings(pulses, disks_.layout(), ids, 2), From::kMajority);
  for (const HostId id : ids) note_witness(id, used);
}

// A host that joined unseen while this one waited to join may have left no trace, and so cannot
// check in. Only a peer that was watching all that time would have caught its loss.
bool Ripening::may_have_missed_a_host(DiskSet used) const {
  return member_.missed_hosts().until > checked_until_ &&
         scheduler_.defends("a-missed-host-is-outwaited") &&
         std::ranges::any_of(places_in(used), [&](size_t place) {
           return unwatched_until(place) > member_.missed_hosts().since;
         });
}

Time Ripening::missed_hosts_reset_by() const {
  return member_.missed_hosts().until + disks_.longest_span().fence_with_drift();
}

Task<> Ripening::outwait_missed_hosts(DiskSet used) {
  const Time reset_by = missed_hosts_reset_by();
  while (may_have_missed_a_host(used) && scheduler_.now() < reset_by) {
    co_await scheduler_.sleep_until(std::min(scheduler_.now() + kReadPulsesEvery / 2, reset_by));
    if (expects_a_witness(used)) co_await hear_witnesses(used);
  }
  const DiskSet owed = member_.missed_hosts().undrained & ~disks_.checked_since(reset_by);
  member_.forget_missed_hosts_on(owed);
  if (owed.none() || !may_have_missed_a_host(used)) co_return;
  scheduler_.reached("ripening: outwaited a host that it may have missed");
  const HiddenRecords::LostClaims lost = roster_.hidden().lost_claims();
  roster_.hidden().set_lost_claims({std::max(lost.ended_by, reset_by), lost.undrained | owed});
  roster_.hidden().drain_for_the_unseen();
}

// It may be weeks until a claim has to ripen, and the disk that is missing then can pass no check.
Task<> Ripening::drain_for_missed_hosts() {
  const Time reset_by = missed_hosts_reset_by();
  const Duration turn = scheduler_.random_up_to(kTurnToDrain * roster_.live_ids().size());
  co_await scheduler_.sleep_until(reset_by + turn);
  while (disks_.drain_since(reset_by, member_.missed_hosts().undrained).any()) {
    co_await scheduler_.sleep(disks_.timers().drain);
    member_.forget_missed_hosts_on(disks_.checked_since(reset_by));
  }
}

// The time before this host's first pulse on a disk is a gap too. And a peer with leave to pass
// over a disk is granted at once, so even a short rollback can hide its claim for as long as it
// stays silent. So the time until the last such claim is ripe is one as well.
std::vector<LossWatch::Gaps> Ripening::unchecked_gaps(const Bid::Ripeness& ripeness) const {
  std::vector<LossWatch::Gaps> all;
  const auto add = [&](const LossWatch::Gaps& gaps) {
    if (gaps.ended > checked_until_) all.push_back(gaps);
  };
  if (checked_until_ < ripeness.looked && scheduler_.defends("gaps-need-check-ins")) {
    for (const size_t place : places_in(ripeness.used)) {
      add(member_.pulses().watch(place).gaps(scheduler_.now(), disks_));
      if (scheduler_.defends("a-start-ends-a-gap")) add(gap_until(unwatched_until(place)));
    }
  }
  for (const size_t place : places_in(disks_.in_use() & ~ripeness.used)) {
    const Time end = end_of_leave(disks_, roster_, ripeness.used, lost_at(place, ripeness));
    if (end != kLongAgo && scheduler_.defends("ripening-outlasts-leave"))
      add(gap_until(end + time_to_ripen()));
  }
  return all;
}

// After a recent gap, or on a slow disk, there may be more, which this host has yet to learn of. So
// the check-ins must then be all new.
Task<> Ripening::check(Bid::Ripeness ripeness) {
  const Time began = scheduler_.now();
  ripeness.looked = kNever;  // It serves later claims too.
  const LossWatch::Gaps gaps = together(unchecked_gaps(ripeness));
  const Time known = gaps.ended;
  const bool may_be_more =
      began < known + time_to_ripen() || (member_.pulses().slow() & ripeness.used).any();
  const Time covered = may_be_more ? began : known;
  const GenerationClock& clock = roster_.clock();
  const Generation leapt_to = clock.leapt_to();
  const Generation since = std::max(clock.at(covered), leapt_to) + kMostSkew.count();
  const bool is_done = needs_a_census(disks_, roster_) &&
                       co_await await_census(disks_, roster_, ripeness.used, since);
  if (!is_done || clock.leapt_to() != leapt_to)
    co_await await_check_ins(ripeness, {gaps.began, covered});
  co_await outwait_missed_hosts(ripeness.used);
  checked_until_ = covered;
  is_checking_ = false;
  checked_.notify();
}

// Each host's clock follows the others', so one that is far ahead shows as a leap. Only a date
// after the last leap can be trusted.
bool Ripening::has_renewed_since(HostId id, Time time) const {
  const Pulse& pulse = roster_.pulse(id);
  const Generation since = std::max(roster_.clock().at(time), roster_.clock().leapt_to());
  return pulse.stamp.incarnation() == roster_.incarnation(id) &&
         pulse.clock > since + kMostSkew.count();
}

Time Ripening::last_pulse_of(HostId id) const {
  const Time now = scheduler_.now();
  const bool is_known = roster_.pulse(id).stamp.incarnation() == roster_.incarnation(id);
  return is_known ? now - roster_.silence(id, now) : now;
}

// Whether a rollback in one of the gaps before `end` can have erased a claim of that host's, which
// is silent now. Its ring and record must have been read.
bool Ripening::may_be_hidden(HostId id, Time last_pulse, const Bid::Ripeness& ripeness,
                             Time end) const {
  const bool shows_its_record = roster_.record(id).highest >= roster_.pulse(id).saved &&
                                !hints_at_a_loss(disks_, roster_.pulse(id));
  return std::ranges::any_of(unchecked_gaps(ripeness), [&](const LossWatch::Gaps& gaps) {
    return last_pulse + time_to_ripen() >= gaps.began &&
           !(shows_its_record && has_renewed_since(id, std::min(gaps.ended, end)));
  });
}

// Each host shows a pulse that is newer than the gaps, or gets its verdict. A host can renew while
// it cannot write its record, so the record that its pulse names must show too.
//
// A host that was silent before the gaps began had a gap of its own, and was granted nothing before
// this host had checked in.
Task<> Ripening::await_check_ins(Bid::Ripeness ripeness, LossWatch::Gaps gaps) {
  scheduler_.reached("ripening: waited for check-ins");
  const Layout& layout = disks_.layout();
  std::map<HostId, Rises> rises;
  std::map<HostId, Generation> named;
  std::set<HostId> spared;
  const auto has_checked_in = [&](HostId id) {
    return named.contains(id) && roster_.record(id).highest >= named.at(id) &&
           !hints_at_a_loss(disks_, roster_.pulse(id));
  };
  // On a slow disk a large table would take minutes in the ballots' window.
  const Lane lane = disks_.yielding().any() ? Lane::kBallot : Lane::kUrgent;
  co_await roster_.read(layout.table(), {From::kMajority, lane});
  for (Time next = scheduler_.now();; next = scheduler_.now() + kReadPulsesEvery) {
    std::vector<HostId> awaited = roster_.live_ids();
    std::erase_if(awaited, [&](HostId id) {
      return id == member_.id() || has_checked_in(id) || spared.contains(id);
    });
    if (awaited.empty()) co_return;
    co_await scheduler_.sleep_until(next);
    Ranges ranges;
    add_records(add_notices(ranges, layout, awaited), layout, awaited);
    const bool are_many = awaited.size() > kMostWholeRings;
    add_rings(ranges, layout, awaited, are_many ? 2 : Layout::kPulseSlots);
    co_await roster_.read(std::move(ranges), From::kMajority);
    for (const HostId id : awaited) {
      const Pulse& pulse = roster_.pulse(id);
      rises[id].note(pulse.stamp);
      if (rises[id].show_new(pulse.stamp) || has_renewed_since(id, gaps.ended))
        named.try_emplace(id, pulse.saved);
      if (!are_many && last_pulse_of(id) + time_to_ripen() < gaps.began) spared.insert(id);
      note_witness(id, ripeness.used);
    }
    if (are_many) continue;
    if (expects_a_witness(ripeness.used)) co_await hear_witnesses(ripeness.used);
    // Until its own pulses have been read back that far, this host may learn of more gaps.
    if (!is_watched(ripeness.used, gaps.ended)) continue;
    for (const HostId id : awaited) {
      if (!may_be_hidden(id, last_pulse_of(id), ripeness, gaps.ended)) spared.insert(id);
    }
  }
}

}  // namespace tenure
