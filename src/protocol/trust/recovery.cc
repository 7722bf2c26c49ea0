#include "protocol/trust/recovery.h"

#include <algorithm>

#include "base/backoff.h"
#include "protocol/roster/hearing.h"
#include "protocol/roster/verdicts.h"
#include "protocol/trust/damage.h"
#include "protocol/trust/second_look.h"

namespace tenure {
namespace {

constexpr Duration kSpreadPerId = 1ms;
constexpr Duration kPollMarksEvery = 1s;
constexpr Duration kShortestRest = 100ms;
constexpr Duration kLongestRest = 4s;
constexpr uint64_t kListenWhileLoadingOneIn = 3;
constexpr size_t kFirstAuditors = 3;
constexpr size_t kMostSecondSlots = 32;
// An urgent read gets 256 sectors at a time from a disk that takes 2 s. This leaves some room.
constexpr Duration kSlowestPerSector = 10ms;

bool has_a_bad_sector(const Reading& reading, const Layout& layout, HostId id) {
  const SectorNo door = layout.doors(id).first;
  return (reading.intact(door) & reading.intact(door + 1) & reading.intact(layout.record(id))) !=
         reading.answered();
}

}  // namespace

Recovery::Recovery(Disks& disks, Roster& roster, Notebook& notebook)
    : disks_(disks),
      roster_(roster),
      scheduler_(disks.scheduler()),
      probation_(disks, roster, notebook,
                 {[this] { return own_id_; }, [this] { return first_audit_ != kNever; },
                  [this] { return audits_first(); }, [this] { return audit_lane(); }}) {
  tasks_.spawn(keep_auditing());
  tasks_.spawn(keep_listening());
  disks.for_each_link(tasks_, [this](size_t place) {
    tasks_.spawn(keep_hearing_vouchers(place));
    tasks_.spawn(keep_healing(place));
  });
}

void Recovery::resume(Time renewed) {
  probation_.resume(renewed);
  for (const size_t place : places_in(probation_.unmarked()))
    marking_[place].spawn(mark_stale(place));
}

Recovery::Sessions Recovery::sessions() const {
  Sessions sessions{};
  for (size_t place = 0; place < disks_.size(); ++place) sessions[place] = disks_[place].session();
  return sessions;
}

// Whatever the disk lost, it lost before this connection began. A fence time later each host has
// renewed on a majority, or has been reset. The rest of the wait lets its last writes end, and lets
// hosts that reach the other disks post what this one lacks.
Time Recovery::blind_trust_from(size_t place) const {
  if (disks_[place].session() == 0) return kNever;
  return disks_[place].session_began() + disks_.time_to_settle();
}

// Timers can change, but no fence time that a host waits for is shorter than a claim's.
bool Recovery::has_lasted_a_fence_time(size_t place) const {
  return disks_[place].session_opened() <= scheduler_.now() - disks_.claim_span().fence;
}

// Blind trust in even one disk makes every grant wait for drain checks. So a host that already has
// a fully trusted majority, such as three of five, avoids it while some disk is away.
bool Recovery::needs_blind_trust() const {
  return !disks_.is_majority(disks_.audited(true) & disks_.trusted() & disks_.taking_writes()) ||
         disks_.has_all_in_use(disks_.answering()) ||
         !scheduler_.defends("no-needless-blind-trust");
}

// Starts the drain checks that blind trust in those disks would call for, and returns whether they
// have passed. Such trust then costs no grant anything.
bool Recovery::has_drained_to_trust(DiskSet places) {
  Time from = kLongAgo;
  for (const size_t place : places_in(places)) from = std::max(from, blind_trust_from(place));
  return from != kNever &&
         disks_.drain_since(from - disks_.timers().drain, heard_disks(disks_)).none();
}

Time Recovery::next_blind_trust() const {
  Time next = kNever;
  for (const size_t place : places_in(unaudited())) next = std::min(next, blind_trust_from(place));
  return next;
}

// Every host sees a disk return at once, and they need not all read it at once.
Duration Recovery::spread() const { return scheduler_.random_up_to(kSpreadPerId * roster_.size()); }

bool Recovery::audits_first() const {
  const std::vector<HostId>& live = roster_.live_ids();
  const std::span first = std::span(live).first(std::min(live.size(), kFirstAuditors));
  return std::ranges::count(first, own_id_) > 0;
}

Lane Recovery::audit_lane() const {
  return audits_first() || !disks_.is_majority(disks_.trusted()) ? Lane::kBallot : Lane::kHint;
}

// Whether an audit of those disks makes a host that is not blind.
bool Recovery::can_prove(DiskSet disks) const {
  return disks_.step().blind && scheduler_.defends("a-blind-step-makes-audits-blind")
             ? disks_.is_everything(disks)
             : disks_.has_all_in_use(disks);
}

// Whether a new audit could prove a disk that the last one did not. Every disk must answer now. It
// is no use if the last audit read them all on these same connections, as it would find the same.
bool Recovery::could_end_blindness() const {
  if (unproved().none() || !can_prove(disks_.answering())) return false;
  const auto is_older = [this](size_t d) {
    return disks_[d].session_opened() <= last_reads_.survey;
  };
  return last_reads_.survey < disks_.went_out_at() ||
         !can_prove(last_reads_.surveyed & disks_.where(is_older));
}

// Nobody can vouch for a stale disk, so every host would audit it, and in vain: the disk starts
// again as unverified once it has caught up. So only hosts whose audits are urgent do: see
// audit_lane.
bool Recovery::wants_an_audit() const {
  if (first_audit_ == kNever) return true;
  if (unaudited().none() && !could_end_blindness()) return false;
  return (unproved() & sound()).any() || audit_lane() != Lane::kHint ||
         !scheduler_.defends("few-hosts-audit-a-stale-disk");
}

// A voucher that arrives during an audit cancels it. But the first audit always runs to its end,
// since it also tells this host which others there are.
Task<> Recovery::keep_auditing() {
  co_await disks_.changed().until([this] { return !disks_.puts_off_audit(); });
  for (;;) {
    co_await disks_.changed().until([this] { return wants_an_audit(); });
    Tasks auditing;
    auditing.spawn(audit_until_all_pass());
    co_await disks_.changed().until([this] { return !wants_an_audit(); });
  }
}

Task<> Recovery::audit_until_all_pass() {
  // With other disks to use, a large fleet waits for a voucher rather than all read the table.
  const Duration wait =
      scheduler_.random_up_to(IoQueue::time_at_a_share(survey_of(disks_.layout()).sectors()));
  // No voucher fills the roster, and a host cannot join until that is done.
  const auto is_due = [this] {
    return audit_lane() != Lane::kHint || (first_audit_ == kNever && own_id_ == 0 &&
                                           scheduler_.defends("a-joiner-audits-at-once"));
  };
  co_await disks_.changed().until(is_due, scheduler_.now() + wait);
  for (Backoff backoff(scheduler_, kShortestRest, kLongestRest);;) {
    co_await audit();
    co_await await_another_chance(backoff.next());
  }
}

// Reads the doors, board and records, and trusts the disks that this proves, or that have waited
// for long enough to be trusted blind.
//
// The roster keeps the newest record that any disk shows. So once every disk has been read, nothing
// that one of them forgot can be missed. For what they all forgot, see Probation. A disk that
// connects again meanwhile may have been restored after it was read, and so does not pass.
Task<> Recovery::audit() {
  std::optional<Disks::Hurry> hurry;
  if (audits_first()) hurry.emplace(disks_);
  const Time began = scheduler_.now();
  const Sessions before = sessions();
  const auto unchanged = [&] {
    return disks_.where([&](size_t d) { return sessions()[d] == before[d]; });
  };
  const auto passing = [&](DiskSet read) { return read & unaudited() & unchanged(); };
  auto [reading, on_a_minority] = co_await compare_disks(audit_lane());
  if (first_audit_ == kNever) {
    co_await look_at_pulses();
    note_roster_filled();
  }
  if (disks_.has_all_in_use(reading.answered(), reading.started())) {
    const bool fully = can_prove(reading.answered());
    // A bad sector on another disk may be the only copy of what this one forgot.
    const DiskSet damaged = co_await damaged_disks(disks_, roster_, reading);
    const DiskSet passed = (fully ? unproved() : unaudited()) & unchanged() & reading.answered() &
                           disks_.where([&](size_t d) { return DiskSet(damaged).reset(d).none(); });
    // A disk that is out may have the last copy of a dead host's record, which is then hidden.
    const bool complete = disks_.is_everything(reading.answered()) ||
                          !scheduler_.defends("an-out-disk-can-hide-a-record");
    for (const size_t place : places_in(passed)) trust(place, complete, fully);
    // The host that voted a disk out was blind, and may have missed a dead holder. That holder had
    // been reset before the vote, so drain checks since then outlast its writes.
    if (!fully && passed.any()) roster_.hidden().note_blindness(disks_.stepped_at());
    // While a disk is out, a restart of another makes every host audit at once. Each finds the
    // records that were written meanwhile on a minority, and would poll them until it could vouch.
    // A whole fleet's polls would hold up every grant, so only the first auditors go on to vouch.
    const bool leaves_it =
        !on_a_minority.empty() && disks_.step().out.any() && roster_.are_many() && !audits_first();
    if (!leaves_it || !scheduler_.defends("few-hosts-vouch-while-a-disk-is-out"))
      tasks_.spawn(vouch_once_sound(passed, std::move(on_a_minority), fully));
  }

  last_reads_.survey = began;
  last_reads_.surveyed = reading.answered();
  disks_.changed().notify();

  const DiskSet waited = passing(reading.answered()) &
                         disks_.where([&](size_t d) { return began >= blind_trust_from(d); });
  if (waited.none()) co_return;
  const auto is_worth_it = [&] { return needs_blind_trust() || has_drained_to_trust(waited); };
  if (!is_worth_it()) {
    hurry.reset();
    while (!is_worth_it() && sessions() == before)
      co_await disks_.changed().wait(scheduler_.now() + kPollMarksEvery);
    co_return;
  }
  Traces saved;
  const Time rings_asked = scheduler_.now();
  const auto last_disk_returned = [this, before = disks_.answering()] {
    return !disks_.has_all_in_use(before) && disks_.has_all_in_use(disks_.answering());
  };
  if (!co_await unless(
          disks_.changed(), last_disk_returned,
          await_saved_records(disks_, roster_, [this] { return audit_lane(); }, saved)))
    co_return;
  last_reads_.rings = rings_asked;
  const DiskSet passed = passing(waited);
  for (const size_t place : places_in(passed)) {
    std::ignore = scheduler_.check(has_lasted_a_fence_time(place),
                                   "a disk is trusted blind only after a fence time");
    trust(place, false, false);
    roster_.hidden().note_blindness(blind_trust_from(place) - disks_.timers().drain);
  }
  tasks_.spawn(vouch_once_sound(passed, std::move(saved), false));
}

void Recovery::note_roster_filled() {
  first_audit_ = std::min(first_audit_, scheduler_.now());
  disks_.changed().notify();
}

// When this host last knew all that some disks hold to be on a majority too. That is the Comparer's
// last comparison. But while this host vouches fully for every disk, none has lost anything up to
// its last answer, which is as good as a comparison at that moment.
Pulse::Comparison Recovery::last_comparison() const {
  Time sound_until = disks_.is_everything(disks_.vouched_for(true)) ? kNever : kLongAgo;
  for (const size_t place : places_in(disks_.all()))
    sound_until = std::min(sound_until, disks_[place].last_answer());
  const auto [disks, began] =
      std::max(comparer_.last_posted(), {disks_.all(), sound_until},
               [](const auto& one, const auto& other) { return one.began < other.began; });
  if (began == kLongAgo) return {};
  return {disks, roster_.clock().at(began)};
}

Task<> Recovery::await_leave_to_claim() {
  const Time blind_since = disks_.blind_since();
  if (blind_since != may_claim_as_of_) co_await await_unread_disks(disks_, roster_, last_reads_);
  may_claim_as_of_ = blind_since;
}

bool Recovery::has_leave_to_claim() const {
  return disks_.blind_since() == kLongAgo || disks_.blind_since() == may_claim_as_of_;
}

// A host that starts reads the pulses for two reasons:
//
// - It may have been shown a snapshot. That shows as a disk which lacks a pulse that a peer wrote
//   there, and one peer may be the only one to tell. So it reads each running host's, from every
//   disk.
// - It can find a host dead only a fence time after it first saw that host's last pulse. So it
//   reads all the others' too, for which one disk will do.
Task<> Recovery::look_at_pulses() {
  if (roster_.live_ids().empty()) co_return;
  tasks_.spawn([](Roster& roster, Range pulses) -> Task<> {
    co_await roster.read(pulses, {From::kOne, Lane::kHint});
  }(roster_, {disks_.layout().pulse(1, 0), roster_.size()}));
  Ranges pulses(pulses_in_use(roster_, disks_.layout()));
  // Pulses take turns in two slots, so both show a snapshot twice as soon. A few hosts will do.
  if (scheduler_.defends("joiners-compare-both-slots")) {
    const std::vector<HostId>& live = roster_.live_ids();
    for (const HostId id : std::span(live).first(std::min(live.size(), kMostSecondSlots)))
      pulses.add({disks_.layout().pulse(id, 1)});
  }
  co_await roster_.read(pulses, {From::kAll, audit_lane()});
  co_await roster_.divergence().settle();
}

void Recovery::trust(size_t place, bool complete, bool fully) {
  std::ignore = scheduler_.check(first_audit_ != kNever, "an audit that passes fills the roster");
  scheduler_.reached(fully ? "recovery: compared every disk" : "recovery: trusted a disk blind");
  roster_.hidden().note_audit(complete);
  disks_[place].standing().pass_audit(fully);
}

Task<> Recovery::await_another_chance(Duration rest) {
  const Time deadline = next_blind_trust();
  const auto all_answer = [this] { return disks_.has_all_in_use(disks_.answering()); };
  // If they all seemed to answer and the audit failed anyway, one is slow, so there is no hurry.
  if (!all_answer()) rest = kShortestRest;
  co_await scheduler_.sleep(
      std::clamp(deadline - scheduler_.now(), kShortestRest, rest + kShortestRest));
  // The drain checks that blind trust calls for can end as it begins.
  const Time reset_by = deadline - disks_.timers().drain;
  if (co_await disks_.changed().until(all_answer, deadline != kNever ? reset_by : kNever))
    co_return;
  disks_.drain_since(reset_by, disks_.answering());
  co_await disks_.changed().until(all_answer, deadline);
}

// This host may trust those disks already, as its roster remembers what they lost. A peer that
// takes its word has no such memory. So it vouches only once those `traces` are on a majority
// again.
Task<> Recovery::vouch_once_sound(DiskSet passed, Traces traces, bool fully) {
  if (passed.none()) co_return;
  const Sessions before = sessions();
  const auto unchanged = [&] {
    return passed & disks_.where([&](size_t d) { return sessions()[d] == before[d]; });
  };
  Time excused_from = kLongAgo;
  for (const size_t place : places_in(passed))
    excused_from = std::max(excused_from, blind_trust_from(place));
  const auto needless = [&] { return (unchanged() & ~disks_.vouched_for(fully)).none(); };
  if (!co_await unless(disks_.changed(), needless,
                       await_soundness(disks_, roster_, std::move(traces), excused_from))) {
    co_return;
  }
  for (const size_t place : places_in(unchanged())) disks_[place].standing().vouch(fully);
}

Task<> Recovery::keep_hearing_vouchers(size_t place) {
  const Link& link = disks_[place];
  const auto wanted = [&] { return unproved()[place] && !link.stale(); };
  for (;;) {
    co_await disks_.changed().until(wanted);
    const auto needless = [&, session = link.session(), audited = link.standing().audited()] {
      return link.session() != session || link.standing().audited() != audited || !wanted();
    };
    co_await unless(disks_.changed(), needless, accept_a_voucher(place));
  }
}

// A voucher says that the board now stands in for whatever the disk lost. So this host must read
// the board after it has heard the voucher, and before it trusts the disk.
Task<> Recovery::accept_a_voucher(size_t place) {
  Link& link = disks_[place];
  const auto before = std::pair(link.session(), link.standing().audited());
  const bool fully = co_await await_voucher(disks_, roster_, place);
  if (!fully) co_await disks_.changed().until([this] { return needs_blind_trust(); });
  co_await roster_.read(disks_.layout().board(), From::kAll);
  if (std::pair(link.session(), link.standing().audited()) != before || link.stale()) co_return;
  scheduler_.reached(fully ? "recovery: took a voucher's word"
                           : "recovery: took a blind voucher's word");
  roster_.hidden().note_audit(false);
  link.standing().take_voucher(fully);
  if (!fully) roster_.hidden().note_blindness(scheduler_.now());
}

Task<DiskSet> Recovery::compare_for_others(HostId first, HostId last) {
  const Layout& layout = disks_.layout();
  Ranges ranges;
  ranges.add(Range::between(layout.doors(first).first, layout.doors(last).end()));
  // A smaller request would cost a slow disk as much, so one block reads the notices of several.
  const auto at_once = static_cast<HostId>(IoQueue::cost_of(1) * Layout::kNoticesPerPage);
  for (HostId id = first; id <= last; ++id) {
    if (id % at_once == 1)
      ranges.add(layout.notices(id, std::min(id + at_once - 1, roster_.size())));
  }
  ranges.add(Range::between(layout.record(first), layout.record(last) + 1));
  const Reading reading = co_await roster_.read(ranges, ReadOptions::patiently());
  compare_ids(reading, first, last, {});
  co_return reading.answered();
}

Task<Recovery::Comparison> Recovery::compare_disks(Lane lane, DiskSet passed_over) {
  const Ranges survey = survey_of(disks_.layout());
  ReadOptions options(From::kEvery, lane);
  // An audit fails if it gives up on a slow disk, so the first auditors wait as long as such a disk
  // needs to send the table. But they stop short of a fence time, so that their posts land before
  // any peer goes blind. If every disk is trusted already, if only blind, no grant waits for this
  // audit.
  if (unaudited().none() && unproved().any()) {
    options = ReadOptions::patiently(lane);
  } else if (audits_first()) {
    const Duration fence = disks_.timers().fence;
    options.patience =
        std::clamp<Duration>(survey.sectors() * kSlowestPerSector, fence / 3, fence * 3 / 4);
    // With no trusted majority this host grants nothing. Only an audit that begins after the wait
    // can give blind trust, so this one must end when that wait does.
    if (!disks_.is_majority(disks_.trusted())) {
      const Duration left = next_blind_trust() - scheduler_.now();
      options.patience = std::min(*options.patience, left > 0us ? left : fence / 3);
    }
  }
  options.passed_over = passed_over;
  Comparison found{co_await roster_.read(survey, options)};
  const std::set<HostId> saved = co_await find_saved_records(disks_, roster_, found.reading);
  found.on_a_minority = compare_ids(found.reading, 1, roster_.size(), saved);
  co_return found;
}

Traces Recovery::compare_ids(const Reading& reading, HostId first, HostId last,
                             const std::set<HostId>& saved) {
  std::ignore =
      scheduler_.check(first >= 1 && last <= roster_.size(), "only open IDs are compared");
  Traces on_a_minority;
  for (HostId id = first; id <= last; ++id) {
    if (const auto trace = post_what_a_majority_lacks(reading, id, saved.contains(id)))
      on_a_minority.emplace(id, *trace);
    damaged_[id] = has_a_bad_sector(reading, disks_.layout(), id);
  }
  roster_.board().mend();
  return on_a_minority;
}

// Returns what is known of the ID, if a majority lacks some of it.
std::optional<Trace> Recovery::post_what_a_majority_lacks(const Reading& reading, HostId id,
                                                          bool is_record_saved) {
  const Layout& layout = disks_.layout();
  const Record& record = roster_.record(id);
  const Trace known{roster_.newest_epoch(id), record.stamp.epoch,
                    std::max(record.highest, roster_.board()[id].highest)};
  Notice notice;
  if (!disks_.is_majority(doors_showing(reading, layout, id, known))) notice.claimed = known.door;
  if (record.stamp.epoch != 0 && !is_record_saved &&
      !disks_.is_majority(reading.at_least(layout.record(id), record.stamp))) {
    notice.highest = highest_saved(disks_, roster_, reading, id);
  }
  roster_.board().note_loss(id, notice);
  if (roster_.board().learn(id, notice)) {
    scheduler_.reached("recovery: posted what a majority lacks");
    roster_.board().post(id, notice);
  }
  if (notice == Notice() && known.highest == record.highest) return std::nullopt;
  return known;
}

// For a vote on a disk. It does not wait for the disk that is leaving, which may be why it is: each
// write that counted is on one of a trusted majority of the voters too.
Task<bool> Recovery::post_what_a_majority_lacks() {
  auto [reading, on_a_minority] = co_await compare_disks(Lane::kBallot, ~disks_.voting());
  if (!disks_.is_majority(reading.answered() & disks_.trusted())) co_return false;
  co_await await_soundness(disks_, roster_, std::move(on_a_minority), kLongAgo);
  co_return true;
}

Task<> Recovery::drop_false_losses() {
  const Layout& layout = disks_.layout();
  const Reading reading = co_await roster_.read(survey_of(layout), From::kEvery);
  for (HostId id = 1; id <= roster_.size(); ++id) {
    const Notice loss = roster_.board().loss(id);
    if (loss == Notice()) continue;
    const Trace trace{.door = loss.claimed, .highest = loss.highest};
    const DiskSet holders =
        doors_showing(reading, layout, id, trace) & records_showing(reading, layout, id, trace);
    if (disks_.is_majority(holders)) roster_.board().drop_loss(id);
  }
}

// Polls the marks on any one disk, for news that must not wait for a majority. A host that has lost
// its majority may get it back only by hearing of a replacement, and all its other reads are stuck
// until then.
Task<> Recovery::keep_listening() {
  for (uint64_t turn = scheduler_.random();; ++turn) {
    co_await scheduler_.sleep(kPollMarksEvery);
    // A host that loads a slow disk must also hear of takeovers.
    const auto could_give_way = [this](size_t d) { return disks_[d].queue().could_give_way(); };
    const bool loads = (disks_.where(could_give_way) & disks_.answering()).any();
    // A host that is giving way must hear if the takeover goes on for longer. Its ballots' lane is
    // held back, so it reads in the urgent one.
    const bool rests =
        disks_.where([this](size_t d) { return disks_[d].queue().backlog(Lane::kBallot) > 0us; })
            .any();
    if (!disks_.is_majority(disks_.answering()) ||
        ((loads || rests) && turn % kListenWhileLoadingOneIn == 0))
      co_await roster_.read({disks_.layout().marks()},
                            {From::kOne, rests ? Lane::kUrgent : Lane::kBallot});
  }
}

}  // namespace tenure
