#include "protocol/trust/witnesses.h"

#include <algorithm>
#include <set>

#include "protocol/core/rings.h"

namespace tenure {
namespace {

size_t bit_of(HostId id) { return (id - 1) % Pulse::Hosts().size(); }

// Each of the lookouts' blocks is made of whole parts.
size_t part_of(const Roster& roster, HostId id) {
  return (id * Pulse::Parts().size() - 1) / roster.size();
}

// Time for a peer to find that a block's watchers all lack a disk, read their block, and say so.
Duration wait_for_a_watcher(const Disks& disks) { return 2 * disks.timers().fence; }

// With a pulse every second, a dead host has left `sees` by the time of its verdict.
Duration named_for(const Timers& timers) {
  return timers.fence - std::min<Duration>(timers.renew, 1s);
}

// A pulse that was fresh at that read is not yet a fence time old.
bool is_watched(const Disks& disks, const Roster& roster, HostId id) {
  const Timers& timers = disks.timers();
  return roster.watched(id) >= disks.scheduler().now() - timers.expiry + timers.refresh();
}

// How much longer the peer's word holds for the hosts that have just left its `sees`.
Duration rest_of_word(const Disks& disks, const Roster& roster, HostId peer) {
  const Generation until = roster.pulse(peer).sees_until;
  const Generation now = roster.clock().at(disks.scheduler().now());
  if (until <= now || !disks.scheduler().defends("a-word-lasts-a-whole-fence-time")) return {};
  return Duration(until - now);
}

std::vector<HostId> running_ids(const Roster& roster) {
  std::vector<HostId> ids;
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (may_run(roster, id)) ids.push_back(id);
  }
  return ids;
}

// None if the pulse does not say, as a daemon's first does not.
DiskSet disks_of(const Roster& roster, HostId id) {
  return roster.pulse(id).reach.value_or(Pulse::Reach()).in_use;
}

// Whether a host that uses `theirs` may hear what a judge has not. The judged host's last pulse
// that the judge can read is no guide, as it may have found another disk since.
bool may_hear_more(DiskSet theirs, DiskSet heard) { return (theirs & ~heard).any(); }

// A disk with a bad sector counts as heard, since no peer could read more there.
DiskSet heard_of(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  if (!may_run(roster, id)) return disks.all();
  return answered | roster.renewals(id).heard_at_expiry() | disks.gone();
}

std::vector<HostId> better_witnesses(const Disks& disks, const Roster& roster, DiskSet answered,
                                     HostId id) {
  const DiskSet used = disks_of(roster, id);
  const DiskSet heard = heard_of(disks, roster, answered, id);
  if (!may_hear_more(disks.all(), heard)) return {};
  std::vector<HostId> peers = running_ids(roster);
  std::erase_if(peers, [&](HostId peer) {
    // Its word outlasts a short loss of one of the host's disks.
    const Pulse& pulse = roster.pulse(peer);
    const DiskSet theirs = disks_of(roster, peer) | pulse.seen_on | (pulse.lately_used & used);
    return peer == id || !may_hear_more(theirs, heard) ||
           roster.silence(peer, disks.scheduler().now()) >= disks.timers().expiry;
  });
  return peers;
}

// By the better witnesses that still have their disks. In a small fleet every host watches all.
bool is_unwatched(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  const DiskSet heard = heard_of(disks, roster, answered, id);
  std::vector<HostId> peers = better_witnesses(disks, roster, answered, id);
  std::erase_if(peers, [&](HostId peer) { return !may_hear_more(disks_of(roster, peer), heard); });
  const auto watches = [&](HostId peer) { return roster.pulse(peer).watches[part_of(roster, id)]; };
  return roster.are_many() && !peers.empty() && std::ranges::none_of(peers, watches);
}

// A wait that ended long ago was for an earlier loss, and this host has not judged since.
void note_whether_watched(const Disks& disks, Roster& roster, DiskSet answered, HostId id) {
  Renewals& renewals = roster.renewals(id);
  const Time now = disks.scheduler().now();
  if (!is_unwatched(disks, roster, answered, id)) {
    renewals.set_unwatched_since(kLongAgo);
  } else if (renewals.unwatched_since() < now - 2 * wait_for_a_watcher(disks)) {
    renewals.set_unwatched_since(now);
  }
}

std::vector<HostId> objectors(const Disks& disks, const Roster& roster, DiskSet answered,
                              HostId id) {
  std::vector<HostId> peers = better_witnesses(disks, roster, answered, id);
  const Time waited_enough = roster.renewals(id).unwatched_since() + wait_for_a_watcher(disks);
  if (disks.scheduler().now() < waited_enough && is_unwatched(disks, roster, answered, id))
    return peers;
  std::erase_if(peers, [&](HostId peer) {
    return !roster.pulse(peer).sees[bit_of(id)] && rest_of_word(disks, roster, peer) == 0us;
  });
  return peers;
}

// An array that has been down for long gives no judge a reason to read every pulse.
bool must_look_for_objectors(const Disks& disks, const Roster& roster, DiskSet answered,
                             HostId id) {
  if (is_overruled_by_a_peer(disks, roster, answered, id)) return false;
  if (!better_witnesses(disks, roster, answered, id).empty()) return true;
  const DiskSet used = disks_of(roster, id);
  const auto is_unheard = [&](HostId peer) {
    return roster.expiry_due(peer) != kNever &&
           roster.silence(peer, disks.scheduler().now()) >= disks.timers().expiry;
  };
  return may_hear_more(used, heard_of(disks, roster, answered, id)) &&
         std::ranges::any_of(running_ids(roster),
                             [&](HostId peer) { return peer != id && is_unheard(peer); });
}

Task<> read_every_pulse(const Disks& disks, Roster& roster, ReadOptions options) {
  const std::vector<HostId> peers = running_ids(roster);
  if (peers.empty()) co_return;
  const Layout& layout = disks.layout();
  co_await roster.read(
      Range::between(layout.pulse(peers.front(), 0), layout.pulse(peers.back(), 0) + 1), options);
}

}  // namespace

// A lookout sees a new host's pulses long before its record.
bool may_run(const Roster& roster, HostId id) {
  const Record& record = roster.record(id);
  const Epoch epoch = std::max(record.stamp.epoch, roster.pulse(id).stamp.epoch);
  return !roster.retired(id, epoch) && !(record.left && record.stamp.epoch == epoch);
}

// In the largest tables two IDs share a bit, and a live host must not cover for a dead one.
Pulse::Hosts hosts_seen(const Disks& disks, const Roster& roster) {
  Pulse::Hosts seen;
  Pulse::Hosts silent;
  for (const HostId id : running_ids(roster)) {
    const bool is_silent = roster.silence(id, disks.scheduler().now()) >= named_for(disks.timers());
    (is_silent ? silent : seen).set(bit_of(id));
  }
  return seen & ~silent;
}

// Hosts that this one does not watch leave `sees` all the time, and would keep every judge waiting.
Generation end_of_word(const Disks& disks, const Roster& roster) {
  const Time now = disks.scheduler().now();
  Duration rest{};
  for (const HostId id : running_ids(roster)) {
    const Duration silence = roster.silence(id, now);
    if (silence >= named_for(disks.timers()) && is_watched(disks, roster, id))
      rest = std::max(rest, disks.timers().span().fence_with_drift() - silence);
  }
  return rest > 0us ? roster.clock().at(now) + rest.count() : 0;
}

Time next_word_due(const Disks& disks, const Roster& roster) {
  // A judge may lack a disk that this host uses, or one that it has lately lost too.
  const DiskSet lacked = (roster.use_of_disks().not_by_all & disks.answering()) |
                         (disks_lately_used(disks) & ~disks.answering());
  if (disks.timers().alternates() || lacked.none()) return kNever;
  const Time now = disks.scheduler().now();
  Time due = kNever;
  for (const HostId id : running_ids(roster)) {
    const Duration left = named_for(disks.timers()) - roster.silence(id, now);
    if (left > 0us && is_watched(disks, roster, id))
      due = std::min(due, now + std::max<Duration>(left, 1s));
  }
  return due;
}

Pulse::Parts parts_watched(const Disks& disks, const Roster& roster) {
  Pulse::Parts unwatched;
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (!is_watched(disks, roster, id)) unwatched.set(part_of(roster, id));
  }
  return ~unwatched;
}

DiskSet disks_lately_used(const Disks& disks) {
  const Time since = disks.scheduler().now() - disks.timers().fence;
  return disks.where([&](size_t d) { return disks[d].last_answer() > since; });
}

bool could_hear_more(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  return may_run(roster, id) && may_hear_more(disks.answering(), answered);
}

bool is_overruled_by_a_peer(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  return !objectors(disks, roster, answered, id).empty() &&
         disks.scheduler().defends("witnesses-overrule-a-judge");
}

Task<> hear_other_witnesses(Disks& disks, Roster& roster, DiskSet answered,
                            std::vector<HostId> ids) {
  const Time now = disks.scheduler().now();
  ReadOptions options(From::kAll, Lane::kUrgent);
  // The judge has just waited for the others in vain, and a peer's pulse is on a majority.
  options.passed_over = ~answered;
  std::erase_if(ids, [&](HostId id) { return roster.verdict_due(id) > now; });

  // A peer that this host does not watch may have taken its word back.
  std::set<HostId> outdated;
  for (const HostId id : ids) {
    const std::vector<HostId> peers = objectors(disks, roster, answered, id);
    const auto is_old = [&](HostId peer) {
      return roster.silence(peer, now) > disks.timers().renew;
    };
    if (std::ranges::all_of(peers, is_old)) outdated.insert(peers.begin(), peers.end());
  }
  if (!outdated.empty()) {
    const std::vector peers(outdated.begin(), outdated.end());
    Ranges pulses;
    co_await roster.read(add_rings(pulses, disks.layout(), peers, 2), options);
  }

  const auto must_look = [&](HostId id) {
    return must_look_for_objectors(disks, roster, answered, id);
  };
  if (std::ranges::any_of(ids, must_look)) co_await read_every_pulse(disks, roster, options);

  // That takes about a second at most, which is less than the judge's next turn may.
  Duration rest{};
  for (const HostId id : ids) {
    for (const HostId peer : objectors(disks, roster, answered, id))
      rest = std::max(rest, rest_of_word(disks, roster, peer));
  }
  const Duration longest = disks.timers().span().fence_with_drift() - named_for(disks.timers());
  if (rest > 0us) co_await disks.scheduler().sleep(std::min(rest, longest));
  for (const HostId id : ids) note_whether_watched(disks, roster, answered, id);
}

}  // namespace tenure
