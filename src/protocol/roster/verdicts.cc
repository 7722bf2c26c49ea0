#include "protocol/roster/verdicts.h"

#include <algorithm>
#include <map>

#include "protocol/io/pulses.h"
#include "protocol/roster/last_claims.h"
#include "protocol/roster/leave_dates.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/witnesses.h"
#include "protocol/time_to_ripen.h"

namespace tenure {
namespace {

constexpr Duration kLatePulse = 500ms;

// The disks of the reading that must show a running host's recent pulse: this host's connection to
// each, or a peer's, had lasted a fence time. That is asked again now, as the reading may have told
// of a longer fence time.
DiskSet settled(const Disks& disks, const Reading& reading) {
  const DiskSet own = reading.settled() & disks.settled(reading.started());
  if (!disks.scheduler().defends("a-peers-connection-settles-verdicts")) return own;
  return own | disks.settled_for_peers(reading.started());
}

DiskSet lacking_newest_pulse(const Disks& disks, const Roster& roster, const Reading& reading,
                             HostId id) {
  return rings_behind(reading, disks.layout(), id, roster.pulse(id).stamp);
}

// A host that has disowned a majority of its disks renews on all of the rest.
DiskSet only_disks_of(const Disks& disks, const Roster& roster, HostId id) {
  const DiskSet disowned = roster.pulse(id).disowned;
  return disks.could_be_a_majority(disowned) ? disks.all() & ~disowned : DiskSet();
}

// The disks on which one slot of the ring is bad, and the others prove a silence all the same. The
// bad slot may hide the newest pulse. But a pulse counts only if another slot has one that is at
// most Timers::cover older. So such a disk needs that much more silence, and a connection that much
// older.
DiskSet silent_but_for_a_slot(const Disks& disks, const Roster& roster, const Reading& reading,
                              HostId id) {
  const Timers& timers = disks.cluster().timers;
  const Time earlier = reading.started() - timers.cover() - drift_allowance(timers.cover());
  const Time since =
      disks.scheduler().defends("bad-slot-delays-a-verdict") ? earlier : reading.started();
  if (since - roster.span(id).fence_with_drift() < roster.renewals(id).newest()) return {};
  return rings_short_of_a_slot(reading, disks.layout(), id) & disks.settled(earlier);
}

DiskSet heard_of(const Disks& disks, const Roster& roster, const Reading& reading, HostId id) {
  return whole_rings(reading, disks.layout(), id) |
         silent_but_for_a_slot(disks, roster, reading, id);
}

// A verdict names the dead host's highest generation, since the disks may lose its record later. So
// only disks on which that record was read count towards it.
DiskSet records_read(const Disks& disks, const Roster& roster, const Reading& reading, HostId id) {
  DiskSet has_told = reading.intact(disks.layout().record(id));
  // A claimant that has sent no pulse has granted nothing.
  if (roster.pulse(id).stamp.epoch < roster.renewals(id).epoch())
    has_told |= whole_rings(reading, disks.layout(), id);
  return has_told;
}

Time end_of_renewals(const Roster& roster, HostId id) {
  const Renewals& renewals = roster.renewals(id);
  return (renewals.has_expired() ? renewals.last_counted() : renewals.newest()) +
         roster.span(id).expiry_with_drift();
}

// Silence counts only if a majority shows it, in a read that started after the deadline.
void look_for_expiry(const Disks& disks, Roster& roster, const Reading& reading, HostId id) {
  Renewals& renewals = roster.renewals(id);
  const DiskSet heard = heard_of(disks, roster, reading, id);
  if (renewals.has_expired() && reading.started() >= end_of_renewals(roster, id))
    return renewals.note_expiry(reading.answered());
  if (reading.started() < roster.expiry_due(id)) return;
  if (const DiskSet only = only_disks_of(disks, roster, id); only.any()) {
    renewals.accept_newest();
    if ((heard & only).none()) return;
  }
  // The newest pulse may be on too few disks to have counted, and is then ignored below. But one
  // that ends a silence has earned its host a long time, and a short rollback can make it look like
  // that. So it always counts.
  if (roster.pulse(id).interval > disks.timers().renew + kLatePulse &&
      disks.scheduler().defends("a-return-is-never-ignored"))
    renewals.accept_newest();
  if (renewals.doubts_newest()) {
    // A pulse that a majority lacks at the expiry did not count in time, so its host has expired.
    // But one of that majority may have lost it in silence. The host would then have renewed since,
    // so the reading must also include a disk that has the pulse, and shows no later one.
    const DiskSet behind = lacking_newest_pulse(disks, roster, reading, id) & heard;
    // The host may have counted that pulse on a snapshot of any disk that has no WWID.
    const DiskSet lacking = disks.scheduler().defends("a-snapshot-may-have-the-last-pulse")
                                ? behind & ~disks.unnamed()
                                : behind;
    if (disks.is_majority(lacking & settled(disks, reading)) && behind != heard) {
      disks.scheduler().reached("roster: ignored a renewal on a minority");
      return renewals.note_expiry(reading.answered());
    }
    // The connections may be old enough to tell by the time of the verdict.
    if (disks.is_majority(lacking) && reading.started() < roster.verdict_due(id)) return;
    renewals.accept_newest();  // That moves the deadline.
  }
  if (reading.started() >= roster.expiry_due(id) && is_conclusive(disks, reading, heard))
    renewals.note_expiry(reading.answered());
}

// Whether one rollback could hide the host's last pulses from a judge that has `heard` only those
// disks. It does not matter for a host that has left or has sent no pulse, which holds nothing, nor
// for one that obeys an order to reset, which cannot put off its deadline.
bool may_have_renewed_unseen(const Disks& disks, const Roster& roster, HostId id, DiskSet heard) {
  if (leaves_two_in_common(disks, ~heard & ~disks.gone()) ||
      !disks.scheduler().defends("claims-ripen"))
    return false;
  const Pulse& pulse = roster.pulse(id);
  const bool has_left =
      roster.record(id).left && roster.record(id).stamp.epoch == pulse.stamp.epoch;
  return pulse.stamp.epoch == roster.renewals(id).epoch() && !has_left && !pulse.obeys_an_order();
}

// A rollback before the proof of the expiry may have erased pulses that counted. It would have
// erased this host's own too, so the verdict waits until those have been read back as far as that
// proof. A later rollback does no harm, as the host had expired by then.
bool has_outwaited_rollbacks(const Disks& disks, const Roster& roster, HostId id, Time time) {
  const Renewals& renewals = roster.renewals(id);
  const DiskSet heard = renewals.heard_at_expiry();
  if (time < reset_by(disks, roster, id, heard)) return false;
  if (!may_have_renewed_unseen(disks, roster, id, heard) ||
      time - disks.longest_span().fence_with_drift() >= renewals.silent_at())
    return true;
  return roster.own_pulses() && std::ranges::all_of(places_in(heard), [&](size_t place) {
           return roster.own_pulses()->watch(place).until() >= renewals.silent_at();
         });
}

bool proves_reset(const Disks& disks, const Roster& roster, const Reading& reading, HostId id,
                  DiskSet among) {
  const DiskSet heard = heard_of(disks, roster, reading, id) & among;
  return roster.renewals(id).has_expired() && reading.started() >= roster.verdict_due(id) &&
         has_outwaited_rollbacks(disks, roster, id, reading.started()) &&
         is_conclusive(disks, reading, heard) &&
         !is_overruled_by_a_peer(disks, roster, reading.answered(), id);
}

// See Doubts. A judge on a bare majority may share only one disk with the host's last ballots. Its
// own pulses show any long rollback there. A short one hides only a grant that was made under
// leave.
bool saw_every_grant(const Disks& disks, const Roster& roster, HostId id, DiskSet heard,
                     Generation highest) {
  const Pulse& pulse = roster.pulse(id);
  const Record& record = roster.record(id);
  const bool held_nothing = pulse.stamp.epoch != roster.renewals(id).epoch() ||
                            (record.left && record.stamp.epoch == pulse.stamp.epoch);
  // A record that most disks lack is left out of `highest`. It may have been lost, or never saved.
  if (held_nothing || (leaves_two_in_common(disks, ~heard) && highest >= record.highest))
    return true;
  Scheduler& scheduler = disks.scheduler();
  const Time now = scheduler.now();
  const Time fell_silent = now - roster.silence(id, now);
  const bool had_a_gap =
      !roster.own_pulses() || std::ranges::any_of(places_in(heard), [&](size_t place) {
        return roster.own_pulses()->watch(place).has_a_gap_at(fell_silent, now, disks);
      });
  if (had_a_gap && scheduler.defends("a-gap-leaves-a-doubt")) return false;
  if (leave_lasted_until(disks, roster, heard) >= fell_silent &&
      scheduler.defends("leave-leaves-a-doubt"))
    return false;
  return record.highest >= pulse.saved && !hints_at_a_loss(disks, pulse);
}

// Whether every disk may have lost a host's last pulses, so that their silence proves nothing.
bool may_lack_last_pulses(const Disks& disks, const Reading& reading) {
  const Time long_ago = reading.started() - disks.longest_span().fence_with_drift();
  const DiskSet old = disks.where([&](size_t d) { return disks[d].session_opened() <= long_ago; });
  // A newcomer trusts the disks on probation, but a pulse on old copies may state too short a span.
  const bool doubts_spans =
      disks.is_unvouched() && disks.scheduler().defends("newcomers-doubt-stated-spans");
  return !disks.is_majority(doubts_spans ? old : disks.trusted() | old) &&
         disks.scheduler().defends("no-expiry-before-check-ins");
}

bool may_judge(const Disks& disks, const Roster& roster, const Reading& reading) {
  // This host has missed the replacement of a disk, and may be reading the old one, where running
  // hosts look silent. It cannot tell which that is. But such disks are a minority, so it may judge
  // if every disk has answered.
  if (roster.missed_a_replacement() && (reading.answered() | disks.blank()) != disks.all())
    return false;
  return !roster.divergence().has_split_from_peers();
}

// How long a judge's read waits for a slow disk, or nothing for the usual patience. That disk may
// be needed for the proof, and to wait for it costs nothing until the first verdict is due.
std::optional<Duration> patience_with_a_slow_disk(const Disks& disks, const Roster& roster,
                                                  const std::vector<HostId>& ids) {
  const Time now = disks.scheduler().now();
  if (!disks.is_majority(disks.settled(now) & disks.keeping_up())) return std::nullopt;
  Time due = kNever;
  for (const HostId id : ids) {
    due = std::min(due, roster.verdict_due(id));
    // To do without that disk would take a fence time more.
    const Time without = reset_by(disks, roster, id, roster.renewals(id).heard_at_expiry());
    if (without >
        roster.verdict_due(id) + verdict_slack(disks.all(), disks.timers()) + kVerdictSlack)
      return std::nullopt;
  }
  return std::max(due - now - Link::kLongestLag, Link::kLongestLag);
}

Task<> judge(Disks& disks, Roster& roster, std::vector<HostId> ids) {
  if (ids.empty()) co_return;
  // The notices tell whether another host has given the verdict already.
  Ranges ranges;
  add_notices(ranges, disks.layout(), ids);
  add_records(ranges, disks.layout(), ids);
  add_rings(ranges, disks.layout(), ids);
  // The marks tell saw_every_grant of any leave.
  if (!disks.has_all_in_use(disks.answering() & disks.keeping_up()))
    ranges.add({disks.layout().marks()});
  // This reads every disk that answers. A majority can show a running host as silent, if one of its
  // disks has lost the pulses and the other never got them.
  ReadOptions options(From::kEvery, Lane::kUrgent);
  options.patience = patience_with_a_slow_disk(disks, roster, ids);
  // With no majority of quick disks, a slow one must answer, and in its turn it would take too
  // long.
  if (!options.patience && !roster.are_many()) options.unpaced = worth_rushing(disks, ids.size());
  // The proof of the expiry has waited for the slow disks already.
  const auto has_expired = [&](HostId id) { return roster.renewals(id).has_expired(); };
  if (options.patience && std::ranges::all_of(ids, has_expired)) {
    DiskSet heard = disks.laggards();
    for (const HostId id : ids) heard &= roster.renewals(id).heard_at_expiry();
    if (!disks.is_majority(disks.settled(disks.scheduler().now()) & ~heard)) heard.reset();
    options.passed_over = heard | ~disks.keeping_up();
  }
  const Reading reading = co_await roster.read(ranges, options);
  // That read was slow, so another host may have given the verdict meanwhile. Each judge that gives
  // one also checks the drain, which a crowded disk cannot afford from many. So this looks again
  // first.
  const auto is_due = [&](HostId id) { return roster.verdict_due(id) <= reading.started(); };
  if (disks.yielding().any() && std::ranges::any_of(ids, is_due)) {
    Ranges notices;
    co_await with_deadline(
        disks.scheduler(), disks.scheduler().now() + Link::kLongestLag,
        roster.read(add_notices(notices, disks.layout(), ids), {From::kOne, Lane::kUrgent}));
  }
  // A reading that began too early for a verdict must not hold up the one that can give it.
  std::vector<HostId> due;
  std::ranges::copy_if(ids, std::back_inserter(due), is_due);
  std::map<HostId, LastClaims> claims;
  for (const HostId id : due) {
    const DiskSet heard = heard_of(disks, roster, reading, id);
    const DiskSet told = records_read(disks, roster, reading, id);
    if (is_conclusive(disks, reading, heard) && !is_conclusive(disks, reading, heard & told) &&
        disks.scheduler().defends("an-area-stands-in-for-a-bad-record"))
      claims[id] = co_await read_last_claims(disks, roster, id, heard & ~told);
  }
  co_await hear_other_witnesses(disks, roster, reading.answered(), due);
  if (!disks.has_all_in_use(reading.answered()) && !roster.knows_the_longest_span())
    co_await roster.read(disks.layout().table(), {From::kAll, Lane::kUrgent});
  if (!may_judge(disks, roster, reading)) co_return;
  for (const HostId id : ids) {
    if (!may_lack_last_pulses(disks, reading)) look_for_expiry(disks, roster, reading, id);
    if (reading.started() >= end_of_renewals(roster, id) &&
        disks.meets_every_majority(heard_of(disks, roster, reading, id), reading.started()))
      roster.renewals(id).note_silence(reading.started());
    const DiskSet told = records_read(disks, roster, reading, id) | claims[id].told;
    if (!proves_reset(disks, roster, reading, id, told)) continue;
    const Generation highest =
        std::max(highest_saved(disks, roster, reading, id), claims[id].highest);
    roster.retire(id, highest, saw_every_grant(disks, roster, id, told, highest));
  }
}

}  // namespace

// A judge on a bare majority may share only one disk with the host, and that disk may have gone
// back:
//
// - A short rollback hides only the last few pulses. The host keeps its deadline within the *slack*
//   of what that leaves, for a judge that hears two of the disks that it names: see RenewalLimit.
// - A long one can hide any pulse, but also erases some of the judge's own. If those had a gap, the
//   judge waits a whole fence time from the end of that gap, or from its proof of the expiry.
Time reset_by(const Disks& disks, const Roster& roster, HostId id, DiskSet heard) {
  const Renewals& renewals = roster.renewals(id);
  const Time due = renewals.last_counted() + roster.span(id).fence_with_drift();
  if (!may_have_renewed_unseen(disks, roster, id, heard)) return due;
  Scheduler& scheduler = disks.scheduler();
  const Duration slack = scheduler.defends("a-verdict-has-slack")
                             ? verdict_slack(roster.pulse(id).renews_on, disks.timers())
                             : 0s;
  const Time soonest = due + slack + drift_allowance(slack);
  // Until then the next read is what is due. A late pulse, or a new daemon, needs another.
  if (!renewals.has_expired() || renewals.silent_at() == kNever) return soonest;
  const Time now = scheduler.now();
  const Time expired = end_of_renewals(roster, id);
  const bool is_limited = (roster.pulse(id).renews_on & heard).count() >= 2 ||
                          !scheduler.defends("a-judge-hears-two-named-disks");
  Time hidden = is_limited && roster.own_pulses() ? kLongAgo : now;
  for (const size_t place : places_in(roster.own_pulses() ? heard & disks.in_use() : DiskSet())) {
    if (scheduler.defends("a-gap-puts-off-a-verdict"))
      hidden =
          std::max(hidden, roster.own_pulses()->watch(place).unsure_until(expired, now, disks));
  }
  hidden = std::min({hidden, now, renewals.silent_at()});
  return std::max(soonest, hidden + disks.longest_span().fence_with_drift());
}

bool is_conclusive(const Disks& disks, const Reading& reading, DiskSet heard) {
  return disks.meets_every_majority(heard & settled(disks, reading), reading.started()) ||
         disks.has_all_in_use(heard, reading.started());
}

Generation highest_saved(const Disks& disks, const Roster& roster, const Reading& reading,
                         HostId id) {
  const Record& record = roster.record(id);
  const SectorNo sector = disks.layout().record(id);
  const DiskSet sound = disks.vouched_for(true) & disks.settled(reading.started());
  const DiskSet lacking = sound & reading.intact(sector) & ~reading.at_least(sector, record.stamp);
  if (!disks.is_majority(lacking)) return record.highest;
  Generation highest = 0;
  for (const size_t place : places_in(lacking))
    highest = std::max(highest, decode_record(reading.copy(place, sector)).highest);
  return highest;
}

Task<> judge_due(Disks& disks, Roster& roster, std::vector<HostId> ids) {
  const Time now = disks.scheduler().now();
  std::erase_if(ids, [&](HostId id) { return roster.verdict_due(id) > now; });
  return judge(disks, roster, std::move(ids));
}

Task<> judge_expiries(Disks& disks, Roster& roster, std::vector<HostId> ids) {
  const Time now = disks.scheduler().now();
  std::erase_if(ids, [&](HostId id) {
    return std::min(roster.expiry_due(id), roster.verdict_due(id)) > now;
  });
  return judge(disks, roster, std::move(ids));
}

}  // namespace tenure
