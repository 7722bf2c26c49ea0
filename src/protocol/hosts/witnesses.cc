#include "protocol/hosts/witnesses.h"

#include <algorithm>

#include "protocol/hosts/hearing.h"

namespace tenure {
namespace {

size_t bit_of(HostId id) { return (id - 1) % Pulse::Hosts().size(); }

DiskSet disks_of(const Roster& roster, HostId id) {
  return roster.last_word(id).reach.value_or(Pulse::Reach()).in_use;
}

// A disk with a bad sector counts as heard, since no peer could read more there.
std::vector<HostId> better_witnesses(const Disks& disks, const Roster& roster, DiskSet answered,
                                     HostId id) {
  const DiskSet used = disks_of(roster, id);
  const DiskSet heard = answered | roster.renewals(id).heard_at_expiry();
  std::vector<HostId> peers;
  if ((used & heard).count() > 1 || roster.record(id).left) return peers;
  std::ranges::copy_if(roster.live_ids(), std::back_inserter(peers), [&](HostId peer) {
    return (disks_of(roster, peer) & used).count() > 1 && peer != id &&
           roster.silence(peer, disks.scheduler().now()) < disks.timers().expiry;
  });
  return peers;
}

bool any_sees(const Roster& roster, const std::vector<HostId>& peers, HostId id) {
  return std::ranges::any_of(peers,
                             [&](HostId peer) { return roster.last_word(peer).sees[bit_of(id)]; });
}

}  // namespace

// In the largest tables two IDs share a bit, and a live host must not cover for a dead one.
Pulse::Hosts hosts_seen(const Disks& disks, const Roster& roster) {
  Pulse::Hosts seen;
  Pulse::Hosts silent;
  for (const HostId id : roster.live_ids()) {
    const bool is_silent = roster.silence(id, disks.scheduler().now()) >= disks.timers().fence;
    (is_silent ? silent : seen).set(bit_of(id));
  }
  return seen & ~silent;
}

bool could_hear_more(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  const DiskSet used = disks_of(roster, id);
  return (used & answered).count() <= 1 && (used & disks.answering()).count() > 1;
}

bool is_overruled_by_a_peer(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  return any_sees(roster, better_witnesses(disks, roster, answered, id), id);
}

Task<> hear_other_witnesses(Disks& disks, Roster& roster, DiskSet answered,
                            std::span<const HostId> ids) {
  const bool wanted = std::ranges::any_of(ids, [&](HostId id) {
    if (roster.verdict_due(id) > disks.scheduler().now()) return false;
    const std::vector<HostId> peers = better_witnesses(disks, roster, answered, id);
    return !peers.empty() && !any_sees(roster, peers, id);
  });
  if (wanted)
    co_await roster.read(pulses_in_use(roster, disks.layout()), {From::kAll, Lane::kUrgent});
}

}  // namespace tenure
