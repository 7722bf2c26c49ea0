#include "protocol/trust/probation.h"

#include <algorithm>

#include "base/backoff.h"
#include "protocol/layout/wall_floor.h"
#include "protocol/trust/check_ins.h"
#include "protocol/trust/stranded_peers.h"
#include "protocol/trust/voters.h"

namespace tenure {
namespace {

constexpr int kLooksPerRenewal = 8;
constexpr Duration kLongestRest = 2s;
// In a large fleet a few hosts find out for all. The others wait so long for their word, and most
// of them nearly a last turn longer.
constexpr int kRenewalsForAWord = 8;
constexpr Duration kLastTurn = 10s;
constexpr const char* kUnvouched = "unvouched";  // The key of a note.

}  // namespace

Probation::Probation(Disks& disks, Roster& roster, Notebook& notebook, Source source)
    : disks_(disks), roster_(roster), notebook_(notebook), source_(std::move(source)) {
  silent_since_.fill(kNever);
  returns_seen_.fill(kLongAgo);
  last_break_.fill(kLongAgo);
}

void Probation::start(TakeHeadStart take_head_start) {
  take_head_start_ = std::move(take_head_start);
  run();
  tasks_.spawn(announce_pioneer());
}

void Probation::run() {
  on_change();
  serving_.spawn(serve());
  tasks_.spawn(keep_watching());
  if (roster_.is_on_probation()) tasks_.spawn(admit_newcomer());
}

void Probation::resume(Time renewed) {
  is_open_ = is_unvouched_ = roster_.is_on_probation();
  is_resumed_ = scheduler_.defends("a-restart-is-a-break");
  if (scheduler_.defends("probation-outlasts-a-restart")) {
    Notebook::Note note = notebook_.inherited(Notebook::Kind::kProbation)[""];
    std::apply([&](auto&... fields) { note.get(fields...); }, noted());
    notebook_.inherited(Notebook::Kind::kProbation)[kUnvouched].get(is_unvouched_);
    for (size_t place = 0; place < disks_.size(); ++place)
      disks_[place].assume_heard(std::min(silent_since_[place], renewed));
  }
  roster_.hidden().set_lost_claims(lost_claims_);
  run();
}

// A sign must outlast a crash of the daemon. This host's next write may erase it from the disks, as
// a new pulse covers up a lost one. The notebook is committed before each write, so this is in
// time.
void Probation::note() {
  std::apply([this](auto&... fields) { notebook_.put(Notebook::Kind::kProbation, "", fields...); },
             noted());
  notebook_.put(Notebook::Kind::kProbation, kUnvouched, is_unvouched_);
}

void Probation::set_unmarked(size_t place, bool unmarked) {
  unmarked_[place] = unmarked;
  if (unmarked) caught_before_.reset(place);
  look_for_losses();
  note();
}

// This wakes at each new connection. That is before the disk can be trusted, which takes a read.
Task<> Probation::keep_watching() {
  for (;; co_await disks_.changed().wait(kNever)) {
    const auto before = std::tuple(returned_, silent_since_, lost_claims_);
    look_for_an_outage();
    look_for_a_break();
    look_for_losses();
    lost_claims_ = roster_.hidden().lost_claims();
    if (before != std::tie(returned_, silent_since_, lost_claims_)) note();
    std::ignore = scheduler_.check(is_served() || !saw_a_sign_ || disks_.trusted().none(),
                                   "no disk is trusted between a sign of a restore and its end");
  }
}

// Most disks may be restored together, and then return one by one. If the first were judged alone,
// it would look like a minority. So the disks that are still away count as restored too.
void Probation::look_for_an_outage() {
  const Time lately = scheduler_.now() - time_for_a_restore(disks_.timers());
  DiskSet away;
  for (size_t place = 0; place < disks_.size(); ++place) {
    const Link& link = disks_[place];
    const Time returned = disks_.has_only_one() ? link.session_opened() : link.returned();
    if (link.session() != 0 && returned > returns_seen_[place]) {
      returns_seen_[place] = returned;
      returned_[place] = has_a_new_return_ = true;
    }
    const Time heard = link.last_heard().value_or(kLongAgo);
    away[place] = heard < lately && (link.session() == 0 || link.trouble());
    silent_since_[place] = away[place] ? heard : kNever;
  }
  if (!scheduler_.defends("absent-disks-count")) away.reset();
  if (has_a_new_return_ && returned_.any() && disks_.could_have_forgotten(returned_ | away)) {
    has_a_new_return_ = false;
    if (scheduler_.defends("hosts-check-in") && !has_outlasted_on_a_majority())
      begin(Sign::kBreak, last_connected(returned_));
  }
  returned_ &= disks_.in_use() & ~disks_.audited(false);
}

// Whether most disks have kept their connections for a fence time since the last sign. Each host
// has then renewed on one of those, or has been reset, whatever the other disks have lost since.
bool Probation::has_outlasted_on_a_majority() const {
  if (!saw_a_sign_) return false;
  const DiskSet steady = disks_.where([this](size_t d) {
    return disks_[d].session_opened() <= since_ && disks_[d].last_heard() > reset_by();
  });
  return disks_.is_majority(steady & disks_.answering()) &&
         scheduler_.defends("a-late-disk-restarts-no-probation");
}

// An array can go back to a snapshot in a moment, so even the briefest break begins the wait again:
//
//     0 s   H renews, and is cut off.      J sees that pulse.
//    33 s   H renews once more.            J has yet to look.
//           The disks go back a second, and H is cut off again.
//    36 s   H may run until 69 s.          J reads what it would if H had died at 0 s.
void Probation::look_for_a_break() {
  bool is_new = false;
  for (const size_t place : places_in(disks_.usable())) {
    const uint64_t session = disks_[place].session();
    if (std::exchange(sessions_seen_[place], session) != session && (session > 1 || is_resumed_)) {
      reconnected_[place] = is_new = true;
      last_break_[place] = scheduler_.now();
    }
  }
  // Two disks may be restored in turn, with an audit in between. An audit compares no pulses, so
  // both can lose a peer's last one unnoticed, and that peer would seem dead too soon. So recent
  // breaks add up. If they are far apart, the later restore goes back so far that it also loses
  // this host's own pulses, and is caught.
  const Duration lately = caught().any() ? disks_.longest_span().fence_with_drift()
                                         : time_for_a_restore(disks_.timers());
  const DiskSet in_turn = disks_.where([&](size_t d) {
    return last_break_[d] + lately > scheduler_.now() &&
           scheduler_.defends("breaks-in-turn-add-up");
  });
  DiskSet away = disks_.all() & ~disks_.answering();
  if (!scheduler_.defends("absent-disks-count")) away.reset();
  const bool is_a_sign = is_new && disks_.could_have_forgotten(reconnected_ | in_turn | away) &&
                         !has_outlasted_on_a_majority() && scheduler_.defends("hosts-check-in") &&
                         scheduler_.defends("a-brief-break-is-a-sign");
  if (is_a_sign) begin(Sign::kBreak, scheduler_.now());
  reconnected_ &= disks_.in_use() & ~disks_.audited(false);
}

DiskSet Probation::caught() const {
  return unmarked_ | disks_.where([this](size_t d) { return disks_[d].stale(); });
}

void Probation::look_for_losses() {
  const DiskSet caught = this->caught();
  if ((caught & ~std::exchange(caught_before_, caught)).any() &&
      disks_.could_have_forgotten(caught) && scheduler_.defends("healing-outlasts-unseen-holders"))
    begin(Sign::kLoss, scheduler_.now());
}

// Starts the wait again. If the disks only broke their connections, and still have this host's last
// pulse, any restore was to a moment ago. They then list every host that votes, and it is enough to
// hear from those. In any other case they may lack whole hosts.
void Probation::begin(Sign sign, Time since) {
  scheduler_.reached("probation: saw a sign of a restore");
  may_hide_hosts_ = sign == Sign::kLoss || (is_open_ && may_hide_hosts_) ||
                    roster_.is_on_probation() || !roster_.board().has_joined() ||
                    disks_.could_be_a_majority(caught());
  is_unvouched_ = is_unvouched_ || !roster_.is_enrolled();
  std::ignore = scheduler_.check(since <= scheduler_.now(), "a sign of a restore lies in the past");
  is_open_ = saw_a_sign_ = true;
  has_every_record_ = false;
  since_ = since_ == kNever ? since : std::max(since_, since);
  on_change();
  serving_.cancel();
  serving_.spawn(serve());
}

void Probation::on_change() {
  is_unvouched_ = is_unvouched_ && !is_served();
  note();
  disks_.set_unvouched(is_unvouched_);
  // A newcomer needs trust to join, and abstains from ballots by itself.
  disks_.withhold_trust(!is_served() && (saw_a_sign_ || !roster_.is_on_probation()));
  disks_.set_probation_ends(is_served() || since_ == kNever ? kLongAgo
                                                            : reset_by() + disks_.timers().drain);
}

Time Probation::last_connected(DiskSet among) const {
  Time last = kLongAgo;
  for (const size_t place : places_in(among & disks_.usable()))
    last = std::max(last, disks_[place].session_opened());
  return last != kLongAgo ? last : scheduler_.now();
}

Task<> Probation::serve() {
  co_await disks_.changed().until(source_.has_filled_the_roster);
  Tasks finding_out;
  if (is_open_) {
    if (since_ == kNever) since_ = last_connected(disks_.all());
    on_change();
    list_the_shown();
    finding_out.spawn(find_out());
  }
  const auto needs_no_word = [this] {
    return !is_open_ && (roster_.hidden().lost_claims().undrained & ~disks_.waived()).none();
  };
  if (!needs_no_word()) co_await unless(disks_.changed(), needs_no_word, listen_for_a_voter());
}

// A peer that votes has served its own probation, so this host can take its word. It keeps
// listening afterwards for as long as it owes drain checks, since a peer may drain a disk that it
// cannot reach.
Task<> Probation::listen_for_a_voter() {
  const Timers& timers = disks_.timers();
  Voters voters(disks_, roster_);
  for (Time began = scheduler_.now();;) {
    if (source_.own_id() == 0 && scheduler_.defends("a-pioneer-says-where-it-is"))
      co_await voters.find_the_pioneer();
    const std::optional<DiskSet> owed = co_await voters.look(listens_to_the_first());
    if (source_.own_id() == 0 && !is_served()) voters.name_a_survivor();
    const Time now = scheduler_.now();
    // A peer that votes on disks that have been caught has yet to hear of that.
    if (owed &&
        !(disks_.could_be_a_majority(caught()) && scheduler_.defends("no-word-on-caught-disks")))
      take_word(*owed);
    // After a power loss the whole fleet waits here, and nobody has anything to say until the end.
    if (now >= reset_by()) began = std::max(began, reset_by());
    const Duration longest = is_served()         ? timers.refresh()
                             : voters.are_many() ? kLongestRest
                                                 : 0us;
    const Duration rest =
        std::max(timers.renew / kLooksPerRenewal, std::min((now - began) / 4, longest));
    co_await scheduler_.sleep_until(std::min(now + rest, now < reset_by() ? reset_by() : kNever));
  }
}

// The marks hold one summons at a time, so this host's would cancel that of a peer which is
// repairing a disk. Such a peer renews. So this first waits two and a half renewals, in which that
// would show.
Task<> Probation::ask_stranded_peers() {
  co_await disks_.changed().until(
      [this] { return since_ != kNever && (disks_.reached() & ~disks_.usable()).any(); });
  const auto is_needless = [this] { return is_served(); };
  if (co_await disks_.changed().until(is_needless, since_ + 5 * disks_.timers().renew / 2))
    co_return;
  const auto hear = [this]() -> Task<> {
    const DiskSet owed = co_await await_word_of_stranded_peers(disks_, roster_);
    if (!disks_.could_be_a_majority(caught())) take_word(owed);
  };
  co_await unless(disks_.changed(), is_needless, hear());
}

// The peer answers for every host that the disks may have forgotten, but not for their last writes
// on the disks that it `owed` a drain check. This host takes that debt on.
void Probation::take_word(DiskSet owed) {
  HiddenRecords::LostClaims lost = roster_.hidden().lost_claims();
  if (!is_served() && scheduler_.defends("a-voter-passes-on-its-drains"))
    lost = {scheduler_.now(), disks_.all()};
  roster_.hidden().set_lost_claims({lost.ended_by, lost.undrained & owed});
  is_open_ = false;
  on_change();
}

// The hosts with the lowest IDs are the first to hear the check-ins, and to outlast the rest.
bool Probation::listens_to_the_first() const {
  const Time now = scheduler_.now();
  const Duration wait = kRenewalsForAWord * disks_.timers().renew;
  return (!may_hide_hosts_ && now < since_ + wait) ||
         (now > reset_by() - wait / 2 && now < reset_by() + wait);
}

// Ends the probation with no help from a peer: by hearing of every host, or else by outlasting them
// all.
Task<> Probation::find_out() {
  Traces saved;
  const bool accounted =
      co_await with_deadline(scheduler_, reset_by(), account_for_every_host()) == true;
  if (!accounted) {
    co_await outlast_every_host(saved);
  } else if (!may_hide_hosts_) {
    co_await await_saved_records(disks_, roster_, source_.lane, saved);
  }
  std::ignore = scheduler_.check(source_.has_filled_the_roster(),
                                 "a host has read the records before it ends its own probation");
  std::ignore = scheduler_.check(accounted || scheduler_.now() >= reset_by(),
                                 "a probation outlasts every host that it cannot account for");
  HiddenRecords& hidden = roster_.hidden();
  const DiskSet owed = accounted ? undrained_for_the_dead() : disks_.all();
  if (owed.any() && scheduler_.defends("lost-claims-are-drained")) {
    hidden.set_lost_claims({scheduler_.now(), owed | hidden.lost_claims().undrained});
    disks_.drain_since(scheduler_.now(), hidden.lost_claims().undrained);
  }
  has_every_record_ = true;
  on_change();

  // This host can go by its roster now. A peer that takes its word has only the disks, so those
  // must show the records first.
  co_await await_on_majority(disks_, roster_, std::move(saved), kLongAgo);
  co_await await_quick_drains();
  is_open_ = false;
  on_change();
}

// This only saves work: each peer would repeat a check that is still owed, and each ballot would
// wait for it. One sick array must not hold up the leases on the others.
Task<> Probation::await_quick_drains() const {
  if (!has_every_record_) co_return;
  const auto lost = [this] { return roster_.hidden().lost_claims(); };
  co_await disks_.changed().until(
      [&] { return (lost().undrained & disks_.taking_writes()).none(); },
      lost().ended_by + 2 * disks_.timers().drain);
}

Task<bool> Probation::account_for_every_host() {
  if (!may_hide_hosts_) {
    if (roster_.are_many() && !source_.goes_first())
      co_await scheduler_.sleep(kRenewalsForAWord * disks_.timers().renew);
    co_await await_check_ins(disks_, roster_);
    co_return true;
  }
  if (!saw_a_sign_ && !scheduler_.defends("newcomers-wait-for-a-voter")) co_return true;
  co_return shown_.empty() &&
      (has_a_head_start() || !scheduler_.defends("idle-disks-may-hide-hosts"));
}

bool Probation::has_a_head_start() {
  const Time asked = scheduler_.now();
  if (const TakeHeadStart take = std::exchange(take_head_start_, nullptr)) {
    if (const std::optional<Duration> age = take(disks_.cluster().id))
      head_start_ends_ = scheduler_.defends("a-head-start-ends")
                             ? asked - *age + disks_.claim_span().fence
                             : kNever;
  }
  return scheduler_.now() < head_start_ends_;
}

void Probation::list_the_shown() {
  shown_.clear();
  for (const HostId id : roster_.live_ids()) shown_[id] = roster_.record(id).stamp.epoch;
}

bool Probation::have_all_shown_left() const {
  return std::ranges::all_of(shown_,
                             [this](const auto& host) { return roster_.record(host.first).left; });
}

DiskSet Probation::undrained_for_the_dead() const {
  DiskSet undrained;
  for (HostId id = 1; id <= roster_.size(); ++id) {
    const Record& record = roster_.record(id);
    const Epoch epoch = shown_.contains(id) ? shown_.at(id) : record.stamp.epoch;
    const bool has_left = record.left && record.stamp.epoch == epoch;
    if (epoch != 0 && roster_.retired(id, epoch) && !has_left) undrained |= ~roster_.drained(id);
  }
  return undrained & disks_.all();
}

Task<> Probation::outlast_every_host(Traces& saved) {
  co_await scheduler_.sleep_until(reset_by());
  scheduler_.reached("probation: outlasted the hosts that the disks showed");
  if (roster_.is_on_probation() && scheduler_.defends("newcomers-follow-the-wall-clock"))
    follow_wall_clock(disks_, roster_);
  // Nothing shows how many hosts wait for an ID, but for those that ran before.
  const size_t hosts = std::max(roster_.live_ids().size(), shown_.size());
  if (Roster::are_many(hosts) && roster_.size() > Voters::kMostIdsOfASmallFleet) {
    const Duration turn = stagger(scheduler_, hosts, kLastTurn);
    co_await disks_.changed().until([this] { return Voters::is_first(roster_, source_.own_id()); },
                                    reset_by() + turn);
  }
  // Any read can tell of a longer span.
  for (Time asked = kLongAgo; asked < reset_by();) {
    co_await scheduler_.sleep_until(reset_by());
    asked = scheduler_.now();
    if (scheduler_.defends("probation-awaits-saved-records"))
      co_await await_saved_records(disks_, roster_, source_.lane, saved);
  }
}

// Lets a new host cast ballots. If most disks have no WWID, it may be on snapshots, which show only
// by lacking a peer's later pulses. That takes two renewals from when it connected. It may have
// connected again, or been frozen, since it last looked, so it looks once more.
Task<> Probation::admit_newcomer() {
  co_await disks_.changed().until([this] { return is_served(); });
  if (has_every_record_) co_await await_quick_drains();
  const DiskSet unnamed = disks_.unnamed();
  if (!shown_.empty() && disks_.all().count() > 1 && disks_.could_be_a_majority(unnamed) &&
      scheduler_.defends("newcomers-compare-the-disks-again")) {
    co_await roster_.changed().until([this] { return roster_.board().has_joined(); });
    if (!have_all_shown_left()) {
      co_await scheduler_.sleep_until(last_connected(unnamed) + 2 * disks_.timers().renew);
      Voters voters(disks_, roster_);
      co_await voters.look(false);
      co_await roster_.divergence().settle();
    }
  }
  roster_.end_probation();
}

// This host has joined on nobody's word, and other newcomers could now take its own. But they read
// the table before it had an ID, and do not know where to listen. So it puts its ID in the marks.
Task<> Probation::announce_pioneer() {
  co_await roster_.changed().until([this] { return roster_.board().has_joined(); });
  if (!has_every_record_ || !scheduler_.defends("a-pioneer-says-where-it-is")) co_return;
  Marks marks;
  marks.set_pioneer(source_.own_id(), roster_.clock().next());
  roster_.board().post(marks);
}

void follow_wall_clock(const Disks& disks, Roster& roster) {
  Scheduler& scheduler = disks.scheduler();
  if (!scheduler.defends("generations-follow-the-wall-clock")) return;
  roster.clock().leap_once(wall_floor(disks.cluster(), scheduler.wall_time()), kLongestWallLeap);
}

}  // namespace tenure
