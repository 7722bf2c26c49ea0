#include "protocol/core/verdicts.h"

#include <algorithm>
#include <map>

#include "protocol/core/last_claims.h"
#include "protocol/core/rings.h"
#include "protocol/trust/check_ins.h"
#include "protocol/trust/vouching.h"
#include "protocol/trust/witnesses.h"

namespace tenure {
namespace {

// The reading itself may have told of a longer span.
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

// A bad slot may hide pulses, but none that counted is dated over Timers::cover after one in
// another slot. So such a ring shows a silence that much later, on a connection that much older.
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

// The verdict tells what the record holds, in case that is lost later, so it must be read too.
DiskSet records_read(const Disks& disks, const Roster& roster, const Reading& reading, HostId id) {
  DiskSet has_told = reading.intact(disks.layout().record(id));
  // A claimant that has sent no pulse has granted nothing.
  if (roster.pulse(id).stamp.epoch < roster.renewals(id).epoch())
    has_told |= whole_rings(reading, disks.layout(), id);
  return has_told;
}

// Silence counts only if a majority shows it, in a read that started after the deadline.
void look_for_expiry(const Disks& disks, Roster& roster, const Reading& reading, HostId id) {
  if (reading.started() < roster.expiry_due(id)) return;
  Renewals& renewals = roster.renewals(id);
  const DiskSet heard = heard_of(disks, roster, reading, id);
  if (const DiskSet only = only_disks_of(disks, roster, id); only.any()) {
    renewals.accept_newest();
    if ((heard & only).none()) return;
  }
  if (renewals.doubts_newest()) {
    // A pulse that a majority still lacks came too late for its host. A disk that has it must be
    // in the reading too: if one of the others lost it unseen, that disk shows a later one.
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

bool proves_reset(const Disks& disks, const Roster& roster, const Reading& reading, HostId id,
                  DiskSet among) {
  const DiskSet heard = heard_of(disks, roster, reading, id) & among;
  return roster.renewals(id).has_expired() && reading.started() >= roster.verdict_due(id) &&
         is_conclusive(disks, reading, heard) &&
         !is_overruled_by_a_peer(disks, roster, reading.answered(), id);
}

bool may_judge(const Disks& disks, const Roster& roster, const Reading& reading) {
  // The mark may be on no disk at all. Wrong disks are a minority, so hearing every place will do.
  if (roster.missed_a_replacement() && (reading.answered() | disks.blank()) != disks.all())
    return false;
  return !roster.divergence().has_split_from_peers();
}

// Waiting costs nothing until the first verdict is due, and may be the only way to a proof.
std::optional<Duration> patience_with_a_slow_disk(const Disks& disks, const Roster& roster,
                                                  const std::vector<HostId>& ids) {
  const Time now = disks.scheduler().now();
  if (!disks.is_majority(disks.settled(now) & disks.keeping_up())) return std::nullopt;
  Time due = kNever;
  for (const HostId id : ids) due = std::min(due, roster.verdict_due(id));
  return std::max(due - now - Link::kLongestLag, Link::kLongestLag);
}

Task<> judge(Disks& disks, Roster& roster, std::vector<HostId> ids) {
  if (ids.empty()) co_return;
  // The notices tell whether another host has given the verdict already.
  Ranges ranges;
  add_notices(ranges, disks.layout(), ids);
  add_records(ranges, disks.layout(), ids);
  add_rings(ranges, disks.layout(), ids);
  // A majority can agree on a silence, if one of them has lost just what another never had.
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
  // On a crowded disk that took long enough for several hosts to give the verdict, and all would
  // drain.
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
    const DiskSet told = records_read(disks, roster, reading, id) | claims[id].told;
    if (proves_reset(disks, roster, reading, id, told))
      roster.retire(id, std::max(highest_saved(disks, roster, reading, id), claims[id].highest));
  }
}

}  // namespace

bool is_conclusive(const Disks& disks, const Reading& reading, DiskSet heard) {
  return disks.meets_every_majority(heard & settled(disks, reading), reading.started()) ||
         disks.has_all_in_use(heard, reading.started());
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
