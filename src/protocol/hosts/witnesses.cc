#include "protocol/hosts/witnesses.h"

#include <algorithm>
#include <set>

#include "protocol/hosts/rings.h"

namespace tenure {
namespace {

size_t bit_of(HostId id) { return (id - 1) % Pulse::Hosts().size(); }

// A lookout sees a new host's pulses long before its record.
bool may_run(const Roster& roster, HostId id) {
  const Record& record = roster.record(id);
  const Epoch epoch = std::max(record.stamp.epoch, roster.pulse(id).stamp.epoch);
  return !roster.retired(id, epoch) && !(record.left && record.stamp.epoch == epoch);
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
  const Pulse& pulse = roster.pulse(id);
  return pulse.reach ? pulse.reach->in_use : pulse.acknowledged;
}

// Whether a host that uses `theirs` may hear a second disk of one that uses `used`.
bool may_hear_more(DiskSet theirs, DiskSet heard, DiskSet used) {
  if (used.count() <= 1) return (theirs & ~heard).any();
  return (used & heard).count() <= 1 && (used & theirs).count() > 1;
}

// A disk with a bad sector counts as heard, since no peer could read more there.
DiskSet heard_of(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  if (!may_run(roster, id)) return disks.all();
  return answered | roster.renewals(id).heard_at_expiry() | disks.gone();
}

std::vector<HostId> better_witnesses(const Disks& disks, const Roster& roster, DiskSet answered,
                                     HostId id) {
  const DiskSet used = disks_of(roster, id);
  const DiskSet heard = heard_of(disks, roster, answered, id);
  if (!may_hear_more(disks.all(), heard, used)) return {};
  std::vector<HostId> peers = running_ids(roster);
  std::erase_if(peers, [&](HostId peer) {
    const DiskSet theirs = disks_of(roster, peer) | roster.pulse(peer).seen_on;
    return peer == id || !may_hear_more(theirs, heard, used) ||
           roster.silence(peer, disks.scheduler().now()) >= disks.timers().expiry;
  });
  return peers;
}

std::vector<HostId> objectors(const Disks& disks, const Roster& roster, DiskSet answered,
                              HostId id) {
  std::vector<HostId> peers = better_witnesses(disks, roster, answered, id);
  std::erase_if(peers, [&](HostId peer) { return !roster.pulse(peer).sees[bit_of(id)]; });
  return peers;
}

// While an array is down, that would be every judge of a host whose pulse names no disks.
bool must_look_for_objectors(const Disks& disks, const Roster& roster, DiskSet answered,
                             HostId id) {
  if (is_overruled_by_a_peer(disks, roster, answered, id)) return false;
  if (!better_witnesses(disks, roster, answered, id).empty()) return true;
  const DiskSet used = disks_of(roster, id);
  const auto is_unheard = [&](HostId peer) {
    return roster.expiry_due(peer) != kNever &&
           roster.silence(peer, disks.scheduler().now()) >= disks.timers().expiry;
  };
  return used.count() > 1 &&
         may_hear_more(disks.all(), heard_of(disks, roster, answered, id), used) &&
         std::ranges::any_of(running_ids(roster),
                             [&](HostId peer) { return peer != id && is_unheard(peer); });
}

}  // namespace

// In the largest tables two IDs share a bit, and a live host must not cover for a dead one.
Pulse::Hosts hosts_seen(const Disks& disks, const Roster& roster) {
  Pulse::Hosts seen;
  Pulse::Hosts silent;
  for (const HostId id : running_ids(roster)) {
    const bool is_silent = roster.silence(id, disks.scheduler().now()) >= disks.timers().fence;
    (is_silent ? silent : seen).set(bit_of(id));
  }
  return seen & ~silent;
}

bool could_hear_more(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  return may_run(roster, id) && may_hear_more(disks.answering(), answered, disks_of(roster, id));
}

bool is_overruled_by_a_peer(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  return !objectors(disks, roster, answered, id).empty();
}

Task<> hear_other_witnesses(Disks& disks, Roster& roster, DiskSet answered,
                            std::vector<HostId> ids) {
  const Time now = disks.scheduler().now();
  const ReadOptions options(From::kAll, Lane::kUrgent);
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
    co_await roster.read(add_rings(pulses, disks.layout(), peers, 1), options);
  }

  const auto must_look = [&](HostId id) {
    return must_look_for_objectors(disks, roster, answered, id);
  };
  if (std::ranges::none_of(ids, must_look)) co_return;
  if (const std::vector<HostId> peers = running_ids(roster); !peers.empty()) {
    const Layout& layout = disks.layout();
    co_await roster.read(
        Range::between(layout.pulse(peers.front(), 0), layout.pulse(peers.back(), 0) + 1), options);
  }
}

}  // namespace tenure
