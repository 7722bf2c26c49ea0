#include "protocol/trust/laggards.h"

#include "base/backoff.h"
#include "protocol/io/queued_reads.h"
#include "protocol/roster/leave_dates.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/witnesses.h"
#include "protocol/time_to_ripen.h"

namespace tenure {
namespace {

constexpr Duration kRemembered = 15s;
constexpr Duration kReadAgainAfter = 300ms;
constexpr Duration kSurveyEvery = 1500ms;
// A silent disk is noticed within 1.2 s, and must be passed over within 2 s.
constexpr Duration kLastTurn = 600ms;
constexpr uint32_t kSectorsInAPiece = 384;
constexpr Duration kLookAfter = 100ms;
constexpr int kFirstLooks = 20;
constexpr Duration kFirstLooksEvery = 20ms;
constexpr int kLagsIfSlowerBy = 4;
constexpr Duration kLeastLag = 2ms;
constexpr Duration kSilent = 150ms;
constexpr Duration kTooSlowToSurvey = 50ms;
constexpr Duration kFarAfter = 2s;
constexpr Duration kStaysALaggard = 2s;
constexpr Duration kMayBeLost = 500ms;

// A running host's newest pulse is younger than this.
Duration lateness(const Timers& timers) { return timers.renew + 1s; }

bool lags_behind(Duration one, Duration other) { return one > kLagsIfSlowerBy * other + kLeastLag; }

DiskSet disks_lost(const Disks& disks) {
  const DiskSet writable = disks.taking_writes();
  return disks.in_use() & disks.where([&](size_t d) {
    return !writable[d] || !disks[d].keeps_up() ||
           disks[d].longest_wait() > kMayBeLost + disks[d].latency();
  });
}

bool has_a_far_disk(const Disks& disks) {
  Duration least = Duration::max();
  Duration most{};
  for (const size_t place : places_in(disks.all() & ~disks_lost(disks))) {
    least = std::min(least, disks[place].latency());
    most = std::max(most, disks[place].latency());
  }
  return most > least && lags_behind(most, least);
}

// A survey that needed a slow disk would outlast the turns, and every host would make one. So would
// a large one on a disk with a queue, as it is read in pieces.
DiskSet quick_to_survey(const Disks& disks) {
  const int64_t pieces = 2 * disks.layout().host_ids / kSectorsInAPiece;
  const DiskSet queued = disks.where([&](size_t d) {
    return pieces * disks[d].queue().delay() > kLastTurn / 4 &&
           disks.scheduler().defends("no-survey-behind-a-queue");
  });
  const DiskSet slow = disks.where([&](size_t d) {
    return disks[d].delay() > kTooSlowToSurvey &&
           disks.scheduler().defends("surveys-spare-slow-disks");
  });
  return disks.trusted() & ~disks.laggards() & ~queued & ~slow;
}

// The disks that the host's last two pulses say it skips, and those that had not acknowledged the
// older one, which it may take for slow. There is no telling if either pulse is late: a host that
// was frozen or cut off may have lost any disk, and not know it yet.
std::optional<DiskSet> word_of(const Disks& disks, const Reading& reading, HostId id,
                               Generation date) {
  DiskSet skips;
  Pulse last;
  for (const size_t slot : {0, 1}) {
    const auto sector = reading.newest(disks.layout().pulse(id, slot));
    if (!sector) continue;
    const Pulse pulse = decode_pulse(*sector);
    skips |= pulse.skips;
    if (pulse.clock > last.clock) last = pulse;
  }
  const Duration gap = std::max(last.interval - disks.timers().renew, 0us);
  const bool is_late =
      gap > kMayBeLost || last.clock + (lateness(disks.timers()) - gap).count() < date;
  if (is_late && disks.scheduler().defends("a-late-host-ends-leave")) return std::nullopt;
  if (disks.scheduler().defends("an-unanswered-pulse-ends-leave"))
    skips |= disks.all() & ~last.had_the_last;
  return skips;
}

// A survey that gives no leave counts as dating every disk.
Generation date_of(const Marks& marks, size_t place) {
  return std::max(marks.skipped[place], marks.no_leave);
}

// A date far ahead of this host's clock is forged, or that clock has yet to be set.
Time time_of(Generation date, const Roster& roster, Time now) {
  const Generation latest = roster.clock().at(now + kLastTurn);
  if (date == 0 || latest - date > static_cast<Generation>(Duration(1h).count())) return kLongAgo;
  return now + kLastTurn - Duration(latest - date);
}

}  // namespace

bool is_leave_ripe(const Disks& disks, Time shown) {
  return shown < disks.scheduler().now() - time_to_ripen(disks.timers()) ||
         !disks.scheduler().defends("leave-ripens") || !disks.scheduler().defends("claims-ripen");
}

// A peer's leave ends once a survey has learnt of this host's loss, from the second pulse after it
// or by finding that pulse late, and the last date has run out.
Time end_of_leave(const Disks& disks, const Roster& roster, DiskSet uses, Time lost) {
  const Timers& timers = disks.timers();
  const Time ended = leave_lasted_until(disks, roster, uses);
  if (ended == kLongAgo) return kLongAgo;
  if (ended >= lost) return lost + timers.renew + lateness(timers) + kLeaveLasts;
  return disks.scheduler().defends("leave-is-never-forgotten") ? ended : kLongAgo;
}

// A new daemon that has yet to connect lets the last one's word stand.
DiskSet disks_skipped(const Disks& disks, DiskSet behind) {
  if (!disks.is_majority(disks.usable()) || !disks.scheduler().defends("pulses-name-skipped-disks"))
    return {};
  if (!disks.scheduler().defends("pulses-name-disks-without-the-claims")) behind.reset();
  // A peer that has yet to see the mark of a loss learns of it from this: see Ripening.
  return disks.laggards() | disks_lost(disks) | behind |
         disks.where([&](size_t d) { return disks[d].stale(); });
}

bool must_outlast_leave(const Disks& disks, const Roster& roster, Time joined, bool resumed) {
  Scheduler& scheduler = disks.scheduler();
  const Time now = scheduler.now();
  const DiskSet no_snapshots = disks.usable() & disks.where([&](size_t d) {
    return !disks[d].label().wwid.empty() ||
           disks[d].session_opened() < now - lateness(disks.timers()) - kLeaveLasts;
  });
  const bool may_be_on_snapshots = !disks.meets_every_majority(no_snapshots, now) &&
                                   scheduler.defends("new-connections-outlast-leave");
  // The first leave may be news that has yet to reach it, and never will through snapshots.
  const bool has_reconnected =
      ((resumed && scheduler.defends("a-restart-is-a-reconnection")) ||
       disks.where([&](size_t d) { return disks[d].session() > 1; }).any()) &&
      scheduler.defends("reconnections-outlast-a-first-leave");
  // A disk may also be far only for a peer, or become so just after this host's grant. Hosts with a
  // real watchdog use disks with no WWID only if the cluster allows that, so there they always
  // wait.
  if (has_reconnected && may_be_on_snapshots && disks.cluster().allows_no_wwid &&
      disks.all().count() > 1 && scheduler.defends("no-wwid-outlasts-any-leave"))
    return true;
  // This host may have read the marks some time ago, and leave for a far disk keeps being renewed.
  const DiskSet dated = disks.where([&](size_t d) {
    return date_of(roster.board().marks(), d) + disks.timers().fence.count() >=
           roster.clock().at(now);
  });
  // Its own timing is no guide to what peers pass over: a short freeze makes every disk look far.
  if (has_reconnected && may_be_on_snapshots && dated.any() &&
      scheduler.defends("reconnections-believe-the-marks"))
    return true;
  const bool is_unannounced = now < joined + kLeaveLasts && disks_lost(disks).any() &&
                              scheduler.defends("joiner-outlasts-leave");
  // A disk that it had as it joined is lost as any host's is, and the surveys will tell of that.
  const DiskSet lacked = disks_lost(disks) & disks.where([&](size_t d) {
    return disks[d].last_answer() < joined - kMayBeLost || !disks.taking_writes()[d];
  });
  if (is_unannounced && lacked.any() && (dated & ~lacked).any() &&
      scheduler.defends("joiner-believes-the-marks"))
    return true;
  const bool may_have_leave = has_reconnected || dated.any();
  return may_have_leave && (is_unannounced || may_be_on_snapshots) && has_a_far_disk(disks);
}

Laggards::Laggards(Disks& disks, Roster& roster, bool resumed) : disks_(disks), roster_(roster) {
  last_lost_.fill(kLongAgo);
  if (resumed) tasks_.spawn(time_the_disks());
  tasks_.spawn(keep_finding());
  tasks_.spawn(keep_getting_leave());
}

// A new daemon's first few answers often make a disk look far, which would hold up its claims.
Task<> Laggards::time_the_disks() {
  for (int look = 0; look < kFirstLooks; ++look) {
    co_await scheduler_.sleep(kFirstLooksEvery);
    if (!has_a_far_disk(disks_) || disks_.slow().any()) continue;
    for (const size_t place : places_in(disks_.usable())) {
      if (disks_[place].label().wwid.empty() && disks_[place].latency() > kLeastLag)
        disks_[place].ping();
    }
  }
}

DiskSet Laggards::lagging_now() const {
  // Crowded arrays differ by chance, and which is the slowest keeps changing.
  const DiskSet quick = disks_.usable() & ~disks_.slow() & ~disks_with_queued_reads(disks_);
  const Timers& timers = disks_.timers();
  return disks_.where([&](size_t place) {
    const Link& link = disks_[place];
    // Rare pulses tell late of a lost disk, so then it takes much more to pass over another.
    if (!timers.alternates() && link.queue().last_prompt() + timers.renew > scheduler_.now())
      return false;
    const DiskSet ahead =
        disks_.where([&](size_t d) { return lags_behind(link.delay(), disks_[d].delay()); });
    // The others' queue may be only the backlog that this disk has caused.
    const bool is_passed_over = lately_passed_over()[place];
    return link.keeps_up() &&
           disks_.is_majority((is_passed_over ? disks_.usable() : quick) & ahead);
  });
}

// The disks that there has lately been leave to pass over. To give that up for a queue on the
// others would cost the time to ripen, and add to the queue.
DiskSet Laggards::lately_passed_over() const {
  const Time now = scheduler_.now();
  return disks_.where([&](size_t d) {
    return time_of(roster_.board().marks().skipped[d], roster_, now) > now - kRemembered &&
           scheduler_.defends("leave-outlasts-a-queue");
  });
}

// It may only be busy with a large read, which would take the others as long.
bool Laggards::is_silent(size_t place) const {
  const Duration wait = disks_[place].longest_wait();
  const auto is_ahead = [&](size_t d) {
    return d != place && wait > 2 * disks_[d].queue().delay() + kSilent;
  };
  return disks_.is_majority(disks_.where(is_ahead));
}

// Each pulse is news, so this looks soon after it has gone to every disk.
Task<> Laggards::keep_finding() {
  std::array<Time, kMaxDisks> kept_pace;
  std::array<Time, kMaxDisks> lagged;
  kept_pace.fill(scheduler_.now());
  lagged.fill(kLongAgo);
  for (DiskSet lagging;;) {
    if (lagging.none()) co_await disks_.changed().wait();
    co_await scheduler_.sleep(kLookAfter);
    const Time now = scheduler_.now();
    lagging = lagging_now();
    for (size_t place = 0; place < disks_.size(); ++place) {
      if (!lagging[place]) {
        kept_pace[place] = now;
      } else if (disks_.laggards()[place] || is_silent(place) ||
                 kept_pace[place] + kFarAfter < now) {
        lagged[place] = now;
      }
    }
    disks_.set_laggards(disks_.where([&](size_t d) { return lagged[d] + kStaysALaggard > now; }));
    found_.notify();
  }
}

// Leave is of no use for a lost disk unless claims would ripen for the lack of it. One that is back
// may take a moment to get this host's sectors.
DiskSet Laggards::wanted() {
  const Time now = scheduler_.now();
  const DiskSet is_lost = ~disks_.gone() & disks_.where([this](size_t d) {
    return !disks_.taking_writes()[d] || !disks_[d].keeps_up();
  });
  // Without leave there is none to keep, and a new daemon's disks all begin as lost.
  for (const size_t place : places_in(is_lost & shown_.passed_over)) last_lost_[place] = now;
  const DiskSet lost =
      is_lost | disks_.where([&](size_t d) { return last_lost_[d] + kLeaveLasts > now; });
  const bool would_ripen = !leaves_two_in_common(disks_, lost | disks_.laggards()) &&
                           scheduler_.defends("a-lost-disk-gets-leave");
  return disks_.in_use() & (disks_.laggards() | (would_ripen ? lost : DiskSet()));
}

DiskSet Laggards::skipped_since(Time time) const {
  return disks_.where([&](size_t d) {
    return time_of(date_of(roster_.board().marks(), d), roster_, scheduler_.now()) > time;
  });
}

Task<> Laggards::keep_getting_leave() {
  const auto is_quick = [this] { return disks_.is_majority(quick_to_survey(disks_)); };
  const auto needs_a_survey = [&] {
    return (is_quick() || (wanted() & lately_passed_over()).any()) &&
           (wanted() & ~skipped_since(scheduler_.now() - kSurveyEvery)).any();
  };
  // Behind a queue, all hosts would begin one before the first had ended.
  const auto made_the_last = [this] {
    const Marks& marks = roster_.board().marks();
    return std::max(std::ranges::max(marks.skipped), marks.no_leave) == last_survey_;
  };
  const auto read_marks = [this] {
    return roster_.read({disks_.layout().marks()}, From::kMajority);
  };
  for (;;) {
    co_await found_.until([this] { return wanted().any(); });
    if (needs_a_survey()) {
      const Time turn =
          scheduler_.now() + stagger(scheduler_, roster_.live_ids().size(), kLastTurn);
      // Ballots wait until the first leave is ripe, so no host sleeps through the news of it.
      const bool is_first = skipped_since(scheduler_.now() - kShownFor).none();
      while (is_first && needs_a_survey() && scheduler_.now() + kReadAgainAfter < turn) {
        co_await read_marks();
        if (needs_a_survey()) co_await scheduler_.sleep(kReadAgainAfter / 2);
      }
      if (needs_a_survey() && (is_quick() || !made_the_last())) {
        co_await scheduler_.sleep_until(turn);
        if (needs_a_survey()) co_await read_marks();
      }
      if (needs_a_survey() && (is_quick() || made_the_last())) co_await survey();
    } else if (shown_.passed_over.any() && shown_.since == kNever &&
               roster_.board().marks_read() + kReadAgainAfter < scheduler_.now()) {
      co_await read_marks();
    }
    take_leave();
    co_await scheduler_.sleep(kLookAfter);
  }
}

Task<> Laggards::survey() {
  scheduler_.reached("laggards: surveyed the pulses");
  const Layout& layout = disks_.layout();
  const Reading reading = co_await roster_.read(
      Range::between(layout.pulse(1, 0), layout.pulse(1, 2)), {From::kMajority, Lane::kUrgent});
  const Generation date = last_survey_ = roster_.clock().at(reading.started());
  DiskSet skipped = disks_lost(disks_) | wanted();
  std::vector<HostId> late;
  for (HostId id = 1; id <= roster_.size(); ++id) {
    if (!may_run(roster_, id)) continue;
    const std::optional<DiskSet> word = word_of(disks_, reading, id, date);
    skipped |= word.value_or(disks_.all());
    if (!word) late.push_back(id);
  }
  // A post overwrites the whole sector with what this host knows, so it first reads what others
  // have put there.
  co_await roster_.read({layout.marks()}, {From::kMajority, Lane::kUrgent});
  Marks marks;
  skipped &= disks_.in_use();
  if (!disks_.is_majority(~skipped)) marks.no_leave = date;
  for (const size_t place : places_in(marks.no_leave == 0 ? skipped : DiskSet()))
    marks.skipped[place] = date;
  roster_.board().post(marks);
  // If it is this host that is on snapshots, a late peer's ring on every disk shows it.
  if (late.empty()) co_return;
  const std::array one{late[scheduler_.random() % late.size()]};
  Ranges ring;
  co_await roster_.read(add_rings(ring, layout, one), {From::kAll, Lane::kUrgent});
}

void Laggards::take_leave() {
  const Time now = scheduler_.now();
  const Marks& marks = roster_.board().marks();
  DiskSet skipped = disks_.in_use() & skipped_since(now - kLeaveLasts) &
                    disks_.where([&](size_t d) { return marks.skipped[d] > marks.no_leave; });
  if (!disks_.is_majority(~skipped) || !scheduler_.defends("slow-disk-sets-no-pace"))
    skipped.reset();
  follow_the_marks(skipped);
  Time surveyed = kLongAgo;
  for (const size_t place : places_in(skipped))
    surveyed = std::max(surveyed, time_of(marks.skipped[place], roster_, now));
  // Until the leave is ripe, it costs less to wait for the disk than to let claims ripen.
  const bool is_worth_it =
      is_leave_ripe(disks_, shown_.since) || leaves_two_in_common(disks_, skipped);
  if (skipped.none() || (!is_worth_it && shown_.since == kNever)) return disks_.set_leave({});
  const Time from = is_worth_it ? kLongAgo : shown_.since + time_to_ripen(disks_.timers()) + 1us;
  std::ignore = scheduler_.check(disks_.is_majority(disks_.in_use() & ~skipped),
                                 "the disks that a ballot may not pass over are a majority");
  std::ignore = scheduler_.check(surveyed <= now + kLastTurn,
                                 "no date in the marks, however wrong, gives a lasting leave");
  disks_.set_leave({disks_.in_use() & ~skipped, surveyed + kLeaveLasts, shown_.since, from});
}

// Leave ripens only while each disk that it needs has kept showing it. A post may fail or be
// overwritten, so this goes by what it has read on those disks, and not by what it posted.
void Laggards::follow_the_marks(DiskSet passed_over) {
  const Time now = scheduler_.now();
  const Board& board = roster_.board();
  // This host may only be late to hear of the next survey. No verdict can come in so short a time.
  const bool has_lapsed = passed_over.none();
  if (has_lapsed && skipped_since(now - disks_.timers().fence / 2).any() && shown_.since != kNever)
    passed_over = shown_.passed_over;
  Time date = passed_over.any() ? now : kLongAgo;
  for (const size_t needed : places_in(disks_.in_use() & ~passed_over)) {
    for (const size_t place : places_in(passed_over))
      date = std::min(date, time_of(board.skipped_on(needed)[place], roster_, now));
  }
  const bool goes_on = shown_.since != kNever && passed_over == shown_.passed_over &&
                       board.marks().no_leave == shown_.no_leave &&
                       std::min(date, shown_.date) > now - kShownFor;
  const Time since = goes_on                                   ? shown_.since
                     : !has_lapsed && date > now - kLeaveLasts ? now
                                                               : kNever;
  shown_ = {passed_over, since, date, board.marks().no_leave};
}

}  // namespace tenure
