#include "protocol/roster/roster.h"

#include <algorithm>
#include <numeric>

#include "base/in_quotes.h"
#include "protocol/roster/verdicts.h"

namespace tenure {
namespace {

// Other work gives way from before the verdict, so that the queues have emptied by then.
constexpr Duration kTakeoverLead = 4s;
// A long queue must have emptied by the end of the longest outage that the host rides out, as it
// then has only kTimeToRecover for several round trips.
constexpr Duration kLeadInALongQueue = 8s;
constexpr Duration kLongQueue = kTimeToRecover / 4;
constexpr Duration kTakeoverLasts = 7s;
// Hosts that give way hear of a later end in this time.
constexpr Duration kTimeToHear = 4500ms;
// A forged generation must not overflow a time.
constexpr Generation kLongestEpoch = Generation{1} << 56;
constexpr Duration kLongestDrainThatHurries = 20s;
constexpr Duration kLookAtTheBoardEvery = 100ms;
constexpr size_t kMostWhoHurry = 16;
constexpr size_t kMostSucceeded = 32;

// Calls `visit` for each host ID whose sectors, in the region that starts at `first`, were read.
template <typename Visit>
void for_each_id(const Reading& reading, SectorNo first, HostId ids, Visit visit,
                 SectorNo each = 1) {
  for (const Range range : reading.ranges()) {
    const SectorNo end = std::min(range.end(), first + each * ids);
    const SectorNo skipped = (std::max(range.first, first) - first + each - 1) / each;
    for (HostId id = skipped + 1; first + each * id <= end; ++id) visit(id);
  }
}

Epoch newest_door(const Reading& reading, Range doors, size_t place) {
  Epoch newest = 0;
  for (SectorNo door = doors.first; door < doors.end(); ++door) {
    if (reading.intact(door)[place])
      newest = std::max(newest, stamp_of(reading.copy(place, door)).epoch);
  }
  return newest;
}

// Whether they have what was the whole table before some gate opened.
bool has_an_old_table(const Ranges& ranges, const Layout& layout) {
  Layout old = layout;
  for (old.opened_ids = 0; old.open_ids() < layout.open_ids();
       old.open(old.gate_of(old.open_ids() + 1))) {
    if (ranges.covers(old.table()) && !ranges.contains(old.table().end())) return true;
  }
  return false;
}

bool has_a_long_queue(const Link& link) {
  return link.queue().is_crowded() || link.queue().delay() > kLongQueue;
}

}  // namespace

Roster::Roster(Disks& disks)
    : disks_(disks),
      scheduler_(disks.scheduler()),
      board_(disks, [this](HostId id) { note_news(id); }),
      drains_(
          disks, board_, clock_, [this](HostId id) { note_news(id); },
          [this] { return use_of_disks().not_by_all.any(); }),
      hosts_(disks.layout().host_ids + 1),
      filters_(disks.layout().host_ids),
      floor_(disks.cluster().floor) {
  tasks_.spawn(see_takeovers_through());
}

// A disk that this very reading shows to be stale or replaced had no right to take part in it.
Task<Reading> Roster::read_past_new_marks(const Ranges& ranges, ReadOptions options) {
  for (;;) {
    const auto before = std::pair(board_.marks().lost, board_.marks().copies);
    Reading reading = co_await tenure::read(disks_, ranges, options);
    board_.absorb(reading);
    if (std::pair(board_.marks().lost, board_.marks().copies) == before) co_return reading;
    scheduler_.reached("roster: read again after a new mark");
  }
}

// A gate that too few disks show closed may hide a host, so it counts as open.
Task<Reading> Roster::read_past_new_gates(Ranges ranges, ReadOptions options) {
  const Layout& layout = disks_.layout();
  const bool must_prove = options.from == From::kMajority || options.from == From::kWhole;
  for (;;) {
    Reading reading = co_await read_past_new_marks(ranges, options);
    while (must_prove && size() < layout.host_ids && scheduler_.defends("bad-gate-is-open")) {
      const uint32_t next = layout.gate_of(size() + 1);
      const SectorNo gate = layout.gate(next);
      if (!reading.contains(gate) || reading.proves(gate)) break;
      const Reading all = co_await read_past_new_marks(layout.head(), {From::kAll, options.lane});
      if (!disks_.is_majority(all.intact(gate))) disks_.note_open_gate(next);
      if (size() < layout.last_behind(next)) break;
    }
    if (!has_an_old_table(ranges, layout) || !scheduler_.defends("a-table-read-follows-gates"))
      co_return reading;
    scheduler_.reached("roster: read again behind a gate");
    if (ranges.contains(layout.doors(1).first)) ranges.add(layout.open_doors());
    ranges.add(layout.table());
  }
}

Task<Reading> Roster::read(Ranges ranges, ReadOptions options) {
  const bool had_joined = board_.has_joined();
  if (had_joined) clock_.note_caught_up();
  Reading reading = co_await read_past_new_gates(std::move(ranges), std::move(options));
  const Layout& layout = disks_.layout();
  const Time now = scheduler_.now();
  for_each_id(reading, layout.record(1), size(),
              [&](HostId id) { absorb_record(reading, id, now); });
  for_each_id(
      reading, layout.doors(1).first, size(), [&](HostId id) { absorb_doors(reading, id, now); },
      layout.doors(1).count);
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    for_each_id(reading, layout.pulse(1, slot), size(),
                [&](HostId id) { absorb_pulse(reading, id, slot, now); });
  }
  for_each_id(reading, layout.pulse(1, 0), size(),
              [&](HostId id) { divergence_.look_at(reading, id); });

  // A grant that follows a death has a generation a fence time past the last renewal. It nearly
  // always would anyway, and those who present a dead host's offer rely on it.
  for_each_id(reading, layout.record(1), size(), [&](HostId id) {
    if (in_use(id) || record(id).stamp.epoch == 0) return;
    floor_ = std::max<Generation>(floor_, record(id).deadline());
  });
  clock_.observe(floor(), now);
  const Duration age((clock_.at(now) - disks_.cluster().floor) % kLongestEpoch);
  for (size_t place = 0; place < disks_.size(); ++place)
    disks_[place].queue().set_fleet_epoch(now - age);
  if (reading.contains(layout.marks())) hear_of_takeovers();
  const auto has_every_record = [&](Range range) {
    return range.contains(layout.record(1)) && range.contains(layout.record(size()));
  };
  if (disks_.is_majority(reading.answered()) &&
      std::ranges::any_of(reading.ranges(), has_every_record)) {
    table_read_ = std::max(table_read_, reading.started());
    enrolled_ |= had_joined;
  }
  co_return reading;
}

std::vector<HostId> Roster::ids() const {
  std::vector<HostId> ids(size());
  std::iota(ids.begin(), ids.end(), 1);
  return ids;
}

bool Roster::knows_the_longest_span() const {
  const auto is_newer = [this](size_t d) { return disks_[d].session_opened() > table_read_; };
  return enrolled_ || (disks_.usable() & disks_.where(is_newer)).none();
}

void Roster::end_probation() {
  on_probation_ = false;
  disks_.changed().notify();
}

void Roster::hear_of(const TimerSetting& setting) {
  if (setting > disks_.setting()) board_.learn(Marks{.setting = setting});
}

// The takeover itself is over soon after the verdict, unless the disks are slow for good.
void Roster::announce_takeover(HostId id) {
  // A host with no leases leaves nothing to take over, but may need the room to renew.
  const DiskSet crowded = disks_.where([this](size_t d) { return has_a_long_queue(disks_[d]); });
  const bool needs_room = in_use(id) && !record(id).left &&
                          silence(id, scheduler_.now()) < span(id).expiry &&
                          !disks_.is_majority(disks_.answering() & ~crowded) &&
                          scheduler_.defends("a-late-host-is-given-room");
  if (record(id).filter.empty() && !needs_room) return;
  // Its own clock dates the pulse alike for every lookout, however late each saw it.
  const Generation fenced = pulse(id).clock + span(id).fence_with_drift().count();
  post_takeover(in_use(id) ? fenced : 0);
}

void Roster::prolong_takeover() {
  const Time now = scheduler_.now();
  if (now < news_of_the_dead_ + kLongestDrainThatHurries &&
      board_.marks().takeover_until < clock_.at(now + kTimeToHear))
    post_takeover(0);
}

void Roster::post_takeover(Generation begins) {
  // Giving way does nothing for a paused disk, and the lookouts would take turns for no reason.
  if ((disks_.slow() & disks_.answering()).none()) return;
  const Time now = scheduler_.now();
  Marks marks = board_.marks();
  const Generation until = std::max(begins, clock_.at(now)) + kTakeoverLasts.count();
  if (until < marks.takeover_until + kTakeoverLasts.count() / 4) return;
  // The marks keep only the latest time, which must not hide a takeover that has yet to begin.
  if (marks.takeover_until > clock_.at(now + kTakeoverLasts)) return;
  marks.takeover_until = until;
  board_.post(marks);
  hear_of_takeovers();
}

// On an array that serves hosts by turns, each probe waits for every host that does not give way.
// But a disk that never drains must not hold the others up for good.
Task<> Roster::see_takeovers_through() {
  const auto is_drained = [this](HostId id) { return (disks_.answering() & ~drained(id)).none(); };
  for (;;) {
    co_await changed_.until([this] { return !takeovers_.empty() || drains_.is_the_checker(); });
    if (!are_many()) co_await scheduler_.sleep(kTakeoverLasts / 4);
    // Several hosts may have given verdicts, and each post can wipe out another.
    co_await read(disks_.layout().board(), {From::kOne, Lane::kUrgent});
    board_.mend();
    const Time now = scheduler_.now();
    for (HostId id = 1, last = drains_.is_the_checker() ? size() : 0; id <= last; ++id) {
      if (is_drained(id) || is_only_a_lost_claim(id)) continue;
      takeovers_.try_emplace(id, board_.retired_at(id) + kLongestDrainThatHurries);
    }
    std::erase_if(takeovers_,
                  [&](const auto& one) { return is_drained(one.first) || one.second < now; });
    if (are_many() && !takeovers_.empty()) drains_.volunteer();
    for (const auto& [id, end] : takeovers_) {
      drain_for(id, disks_.all(), Lane::kUrgent);
      // An array that has just come back may be the only one left to drain, and needs no help.
      if ((disks_.slow() & ~drained(id)).any()) announce_takeover(id);
    }
    co_await scheduler_.sleep(kLookAtTheBoardEvery);
  }
}

void Roster::hear_of_takeovers() {
  const Time now = scheduler_.now();
  const Generation ends = std::max(board_.marks().takeover_until, clock_.at(now));
  // A forged or far-off time must not slow this host for good.
  if (ends - clock_.at(now) > static_cast<Generation>(disks_.longest_span().fence.count())) return;
  const Time until = now + Duration(ends - clock_.at(now));
  for (size_t place = 0; until > now && place < disks_.size(); ++place) {
    const Duration lead =
        has_a_long_queue(disks_[place]) && scheduler_.defends("a-late-host-is-given-room")
            ? kLeadInALongQueue
            : kTakeoverLead;
    disks_[place].queue().give_way(until - kTakeoverLasts - lead, until);
  }
  if (until > now) disks_.changed().notify();
}

// A disk may still have higher stamps of the hosts that a revived one has outlived.
std::optional<SectorView> Roster::newest(const Reading& reading, HostId id, SectorNo sector) const {
  const std::optional<SectorView> copy = reading.newest(sector);
  if (!is_revived(id) || !copy || stamp_of(*copy).epoch > hosts_[id].outlived) return copy;
  return reading.newest(sector, incarnation(id));
}

void Roster::absorb_record(const Reading& reading, HostId id, Time now) {
  const auto sector = newest(reading, id, disks_.layout().record(id));
  if (sector && stamp_of(*sector) > record(id).stamp) take_record(id, decode_record(*sector), now);
  if (sector && (!in_use(id) || reading.started() >= verdict_due(id)))
    hosts_[id].read_when_dead = record(id).stamp;
  strays_.look_at(reading, id);
}

void Roster::revive(HostId id, Record record) {
  scheduler_.reached("roster: revived a stray");
  scheduler_.log(LogLevel::kWarning,
                 "host {} is running with ID {}: the verdict on that ID was on an earlier host, "
                 "which a restored disk had forgotten",
                 in_quotes(record.host_name), id);
  Host& host = hosts_[id];
  host.outlived = board_[id].retired;
  pulses_.set(id, {});
  host.renewals = {};
  take_record(id, std::move(record), scheduler_.now());
}

void Roster::take_record(HostId id, Record record, Time now) {
  Host& host = hosts_[id];
  const Epoch epoch = record.stamp.epoch;
  if (const Record& last = records_[id]; last.stamp.epoch != 0 && last.stamp.epoch < epoch &&
                                         !last.left && host.read_when_dead == last.stamp) {
    if (succeeded_.size() == kMostSucceeded) succeeded_.pop_front();
    succeeded_.emplace_back(status_of(id, now), now);
  }
  if (record.stamp.incarnation() != incarnation(id)) strays_.note_replacement(id, record);
  host.renewals.note_claim(record.stamp.incarnation(), now);
  const bool has_a_new_filter = record.filter.words != records_[id].filter.words;
  floor_ = std::max(floor_, record.floor);
  clock_.observe(record.highest, now);
  hear_of(record.setting);
  // The second epoch is the first to use its door.
  if (record.ordered > 0s && epoch > 1) note_claimants(id, *record.ordered);
  const Record& kept = records_.set(id, std::move(record));
  if (has_a_new_filter) filters_.track(id, kept.filter);
  note_epoch(id, epoch);
  if (kept.inherited && kept.filter.stems_from_a_claimant())
    drains_.limit(id, std::max(epoch - 1, host.outlived), {});
  note_news(id);
}

void Roster::absorb_pulse(const Reading& reading, HostId id, size_t slot, Time now) {
  Host& host = hosts_[id];
  const auto sector = newest(reading, id, disks_.layout().pulse(id, slot));
  if (!sector || stamp_of(*sector) <= pulse(id).stamp) return;
  const Pulse& kept = pulses_.set(id, decode_pulse(*sector));
  disks_.note_queue(kept.deepest_queue);
  host.renewals.note_pulse(kept, now);
  clock_.observe(kept.clock, now);
  hear_of(kept.setting);
  if (kept.limit.with(disks_.lowered_limit()) != disks_.lowered_limit())
    board_.learn(Marks{.level = kFeatureLevel, .limit = kept.limit});
  if (scheduler_.defends("pulses-tell-of-steps")) board_.hear_of(kept.step);
  note_epoch(id, kept.stamp.epoch);
  promises_.review(id);
}

// A claim that left no record is timed from when its door was seen closed on a majority: whoever
// still tries for that epoch started before then.
void Roster::absorb_doors(const Reading& reading, HostId id, Time now) {
  Host& host = hosts_[id];
  const Range doors = disks_.layout().doors(id);
  const auto door = [&](size_t d) { return newest_door(reading, doors, d); };
  for (size_t place = 0; place < disks_.size(); ++place) {
    host.door = std::max(host.door, door(place));
    if (const SectorNo newest = disks_.layout().door(id, door(place));
        reading.intact(newest)[place])
      blind_doors_.note(id, place, reading.copy(place, newest));
  }
  note_epoch(id, host.door);
  const DiskSet closed = disks_.where([&](size_t d) { return door(d) == host.door; });
  if (disks_.is_majority(closed) && host.door > host.outlived)
    host.renewals.note_claim({.epoch = host.door}, now);
  promises_.note_doors(reading, id, host.door, closed);
}

// An epoch is claimed only once the one before it is retired. That does not show whose it was.
void Roster::note_epoch(HostId id, Epoch epoch) {
  if (epoch > board_[id].retired + 1)
    board_.learn(id, {.retired = epoch - 1, .names_every_host = true});
}

void Roster::note_news(HostId id) {
  if (id >= hosts_.size()) return;  // The last page has notices to spare.
  Epoch& outlived = hosts_[id].outlived;
  if (std::max(board_[id].retired, incarnation(id).epoch) > outlived ||
      board_[id].has_verdict_on(record(id)))
    outlived = 0;
  if (!in_use(id) && !record(id).filter.empty()) news_of_the_dead_ = scheduler_.now();
  strays_.review(id);
  hidden_.review(id);
  promises_.review(id);
  listener_(id);
  live_ids_outdated_ = true;
  changed_.notify();
}

const std::vector<HostId>& Roster::live_ids() const {
  if (!std::exchange(live_ids_outdated_, false)) return live_ids_;
  live_ids_.clear();
  for (HostId id = 1; id <= size(); ++id) {
    if (in_use(id) && !record(id).left) live_ids_.push_back(id);
  }
  return live_ids_;
}

size_t Roster::hosts_without_verdict() const {
  size_t count = 0;
  for (HostId id = 1; id <= size(); ++id) count += retired(id, renewals(id).epoch()) ? 0 : 1;
  return count;
}

bool Roster::missed_a_replacement() const {
  for (HostId id = 1; !board_.has_joined() && id <= size(); ++id) {
    if (in_use(id) && board_.marks().is_behind(record(id).replacements)) return true;
  }
  return false;
}

Epoch Roster::newest_epoch(HostId id) const {
  return std::max({hosts_[id].door, renewals(id).epoch(), board_[id].retired, board_[id].claimed});
}

Time Roster::expiry_due(HostId id) const {
  if (retired(id, renewals(id).epoch()) || renewals(id).has_expired()) return kNever;
  return renewals(id).last_counted() + span(id).expiry_with_drift();
}

Time Roster::verdict_due(HostId id) const {
  if (retired(id, renewals(id).epoch())) return kNever;
  return reset_by(disks_, *this, id, renewals(id).heard_at_expiry() | disks_.answering());
}

Duration Roster::silence(HostId id, Time time) const {
  const Generation renewed = std::max(pulse(id).clock, record(id).renewed);
  // A pioneer may have leapt to its wall clock, and a running host may have yet to follow.
  if (renewed < std::max(clock_.leapt_to(), board_.marks().pioneer) && in_use(id) &&
      scheduler_.defends("a-leap-is-no-silence"))
    return time - std::min(time, renewals(id).newest());
  const Generation since = std::max(renewed, disks_.cluster().floor);
  const Duration by_clock(static_cast<int64_t>(clock_.at(time) - since));
  // That clock lags on a host that has only just started.
  const Time seen = renewed == pulse(id).clock ? std::min(time, renewals(id).newest()) : time;
  return std::max(by_clock, time - seen);
}

void Roster::log_verdict(HostId id, Epoch epoch) {
  const Record& last = record(id);
  if (epoch != last.stamp.epoch || last.left) {
    return scheduler_.log(LogLevel::kInfo, "verdict: host ID {}, epoch {}, is free again", id,
                          epoch);
  }
  ++verdicts_;
  on_verdict_(id);
  scheduler_.log(LogLevel::kWarning,
                 "verdict: host {} (ID {}, epoch {}) is dead, as it was silent for the fence time "
                 "after renewal {}",
                 in_quotes(last.host_name), id, epoch, pulse(id).stamp.count());
}

void Roster::retire(HostId id, Generation highest, bool saw_every_grant) {
  const Epoch epoch = renewals(id).epoch();
  scheduler_.reached(epoch == record(id).stamp.epoch ? "roster: retired a silent host"
                                                     : "roster: retired a claim with no record");
  log_verdict(id, epoch);
  Notice verdict = board_[id].next_verdict(epoch);
  // If the record that its last pulse names has been lost, the notice makes it count as hidden.
  verdict.highest = std::max(highest, pulse(id).saved);
  const bool has_an_older_doubt = board_.doubted().contains(id) && drained(id) != disks_.all() &&
                                  scheduler_.defends("a-doubt-outlasts-an-heir");
  verdict.saw_every_grant = saw_every_grant && !has_an_older_doubt;
  const bool was_watched = renewals(id).stamp().incarnation() == incarnation(id) ||
                           !scheduler_.defends("a-verdict-names-only-the-host-watched");
  if (was_watched || board_[id].has_verdict_on(record(id))) verdict.named = incarnation(id).salt;
  board_.post(id, verdict);
  // After a power loss every joiner gives verdicts, so only a running host hurries, and only for
  // an ID that may have held leases.
  const bool hurries = board_.has_joined() && epoch == record(id).stamp.epoch && !record(id).left;
  if (!is_only_a_lost_claim(id))
    drain_for(id, disks_.all(), hurries ? Lane::kUrgent : Lane::kBallot);
  if (hurries) takeovers_[id] = scheduler_.now() + kLongestDrainThatHurries;
}

bool Roster::is_only_a_lost_claim(HostId id) const {
  return record(id).stamp.epoch == 0 && board_[id].highest == 0;
}

void Roster::drain_for(HostId id, DiskSet wanted, Lane lane) {
  const DiskSet undrained = wanted & disks_.all() & ~drains_.posted(id);
  if (undrained.none() || board_[id].retired == 0 || missed_a_replacement()) return;
  drains_.start(id, undrained, lane);
}

DiskSet Roster::vacated(HostId id) const {
  DiskSet disks = drained(id);
  if (scheduler_.defends("a-stray-keeps-its-id")) disks &= strays_.drained(id);
  if (scheduler_.defends("an-id-is-drained-of-unseen-holders"))
    disks &= hidden_.drained_of_the_unseen();
  return disks & disks_.drained_since(hosts_[id].claimants_end) & blind_doors_.drained(id);
}

void Roster::note_claimants(HostId id, Duration left) {
  if (!scheduler_.defends("an-id-outlasts-its-claimants")) return;
  Time& end = hosts_[id].claimants_end;
  end = std::max(end, scheduler_.now() + left + drift_allowance(left));
}

void Roster::vacate(HostId id) {
  drain_for(id, disks_.all());
  strays_.drain(id);
  blind_doors_.drain(id);
  if (const Time end = hosts_[id].claimants_end; end <= scheduler_.now())
    disks_.drain_since(end, disks_.all());
  hidden_.drain_for_the_unseen();
}

bool Roster::inherit_strays(HostId id) {
  if (strays_.may_run(id) && scheduler_.defends("a-stray-keeps-its-id")) return false;
  const bool has_strays =
      strays_.drained(id) != disks_.all() && scheduler_.defends("an-heir-drains-for-strays");
  // The heir's own record will cover up that the last one is behind the board.
  const bool covers_a_loss = board_[id].saw_every_grant &&
                             hidden_.behind_the_board().contains(id) &&
                             scheduler_.defends("an-heir-posts-a-doubt");
  if (has_strays || covers_a_loss) {
    Notice verdict = board_[id].next_verdict(board_[id].retired);
    verdict.drained = checked(id) & strays_.drained(id);
    verdict.saw_every_grant &= !covers_a_loss;
    board_.post(id, verdict);
  }
  return true;
}

bool Roster::are_many(size_t hosts) { return hosts > kMostWhoHurry; }

void Roster::drain_where_some_cannot(HostId id, DiskSet wanted) {
  const DiskSet spared = are_many() ? disks_.slow() : DiskSet();
  drain_for(id, wanted & use_of_disks().not_by_all & ~spared, Lane::kUrgent);
}

void Roster::drain_if_overdue(HostId id, DiskSet wanted, Duration grace, Lane lane) {
  if ((wanted & disks_.all() & ~drains_.posted(id)).none()) return;
  const Time since = scheduler_.now() - grace;
  const DiskSet overdue = disks_.where([&](size_t d) {
    return board_.retired_at(id) <
           since - DrainCheck::length(disks_.timers().drain, disks_[d].latency());
  });
  drain_for(id, wanted & overdue, lane);
}

Roster::Use Roster::use_of_disks() const {
  const Time now = scheduler_.now();
  Use use;
  for (const HostId id : live_ids()) {
    const std::optional<Pulse::Reach>& reach = pulse(id).reach;
    if (!reach) continue;
    const DiskSet unused = disks_.all() & ~reach->in_use;
    // Most hosts use the same disks, and need not be dated.
    const bool is_news = ((reach->in_use & ~use.by_some) | (unused & ~use.not_by_all)).any();
    if (!is_news || silence(id, now) > disks_.timers().fence / 2) continue;
    use.by_some |= reach->in_use;
    use.not_by_all |= unused;
  }
  return use;
}

HostStatus Roster::status_of(HostId id, Time now) const {
  using State = HostStatus::State;
  const Record& host = record(id);
  const State state = host.left ? State::kLeft : in_use(id) ? State::kLive : State::kDead;
  const bool has_renewed = pulse(id).stamp.epoch == host.stamp.epoch;
  const Generation renewed_at = has_renewed ? pulse(id).clock : host.renewed;
  const Generation age = has_renewed ? pulse(id).age.count() : 0;
  const Generation joined_at = renewed_at - std::min(renewed_at, age);
  const bool states_its_boot =
      has_renewed && pulse(id).boot != 0 && scheduler_.defends("a-boot-has-one-number");
  return {id,
          host.stamp.epoch,
          host.host_name,
          state,
          silence(id, now),
          pulse(id).lacks,
          false,
          span(id),
          pulse(id).release,
          pulse(id).leases,
          pulse(id).slow,
          joined_at,
          renewed_at,
          states_its_boot ? pulse(id).boot : joined_at};
}

std::vector<HostStatus> Roster::hosts() const {
  const Time now = scheduler_.now();
  std::vector<HostStatus> hosts;
  for (HostId id = 1; id <= size(); ++id) {
    if (record(id).stamp.epoch != 0) hosts.push_back(status_of(id, now));
  }
  return hosts;
}

std::vector<HostStatus> Roster::succeeded_hosts() const {
  std::vector<HostStatus> hosts;
  for (const auto& [host, noted] : succeeded_)
    hosts.emplace_back(host).silence += scheduler_.now() - noted;
  return hosts;
}

}  // namespace tenure
