#include "protocol/roster/witnesses.h"

#include <algorithm>
#include <cmath>

#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// A judge waits out a word that ends sooner, as its next turn may be seconds away.
constexpr Duration kAboutToEnd = 1s;

constexpr Duration kLaggingLatency = 250ms;
constexpr size_t kMostRushedRings = 2;
// A witness that never gets to hear a host out must not keep it from its verdict for good.
constexpr int kMostFencesOfAWord = 3;

size_t byte_of(HostId id) { return (id - 1) % Pulse::Hosts().rests.size(); }

// A byte stands for its square times this, so it is most exact as the word is about to end.
constexpr Duration kUnit = 2ms;
Duration rest_in(uint8_t byte) { return byte * byte * kUnit; }
uint8_t byte_for(Duration rest) {
  const double units = to_seconds(std::clamp(rest, 0us, rest_in(UINT8_MAX))) / to_seconds(kUnit);
  return static_cast<uint8_t>(std::min<double>(std::ceil(std::sqrt(units)), UINT8_MAX));
}

// Each of the lookouts' blocks is made of whole parts.
size_t part_of(HostId open_ids, HostId id) { return (id * Pulse::Parts().size() - 1) / open_ids; }

bool is_among(const Pulse::Parts& parts, HostId open_ids, HostId id) {
  return id <= open_ids && parts[part_of(open_ids, id)];
}

// Time for a peer to find that a block's watchers all lack a disk, read their block, and say so.
Duration wait_for_a_watcher(const Disks& disks) { return 2 * disks.timers().fence; }

// A pulse that was fresh at that read is not yet a fence time old.
bool is_watched(const Disks& disks, const Roster& roster, HostId id) {
  const Timers& timers = disks.timers();
  return roster.watched(id) >= disks.scheduler().now() - timers.expiry + timers.refresh();
}

bool speaks_of(const Roster& roster, HostId id, Time date) {
  const Time watched = roster.watched(id);
  if (roster.are_many() && (watched == kLongAgo || watched < date - roster.span(id).fence))
    return false;
  return may_run(roster, id);
}

// How much longer the peer's word holds for that host.
Duration rest_of_word(const Disks& disks, const Roster& roster, HostId peer, HostId id) {
  const Pulse& pulse = roster.pulse(peer);
  if (!is_among(pulse.sees.parts, pulse.open_ids, id) &&
      disks.scheduler().defends("a-word-names-its-host"))
    return 0us;
  const Duration said = rest_in(pulse.sees.rests[byte_of(id)]);
  const Generation now = std::max(roster.clock().at(disks.scheduler().now()), pulse.clock);
  const Duration rest = said - Duration(now - pulse.clock);
  const bool is_whole = disks.scheduler().defends("a-word-lasts-a-whole-fence-time");
  return rest > (is_whole ? 0us : kAboutToEnd) ? rest : 0us;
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
  return answered | roster.renewals(id).heard_at_expiry() | disks.gone() |
         (disks.all() & ~disks.in_use());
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
           roster.silence(peer, disks.scheduler().now()) >= roster.span(peer).expiry;
  });
  return peers;
}

// By the better witnesses that still have their disks. In a small fleet every host watches all.
bool is_unwatched(const Disks& disks, const Roster& roster, DiskSet answered, HostId id) {
  const DiskSet heard = heard_of(disks, roster, answered, id);
  std::vector<HostId> peers = better_witnesses(disks, roster, answered, id);
  std::erase_if(peers, [&](HostId peer) {
    // A new daemon's first pulse names no disks, and it may still have them all.
    const bool is_unknown =
        !roster.pulse(peer).reach && disks.scheduler().defends("a-new-daemon-may-yet-watch");
    return !is_unknown && !may_hear_more(disks_of(roster, peer), heard);
  });
  const auto watches = [&](HostId peer) {
    return is_among(roster.pulse(peer).watches, roster.pulse(peer).open_ids, id);
  };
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
  std::erase_if(peers, [&](HostId peer) { return rest_of_word(disks, roster, peer, id) == 0us; });
  return peers;
}

// An array that has been down for long gives no judge a reason to read every pulse.
bool must_look_for_objectors(const Disks& disks, const Roster& roster, DiskSet answered,
                             HostId id) {
  if (!better_witnesses(disks, roster, answered, id).empty()) return true;
  const DiskSet used = disks_of(roster, id);
  const auto is_unheard = [&](HostId peer) {
    return roster.expiry_due(peer) != kNever &&
           roster.silence(peer, disks.scheduler().now()) >= roster.span(peer).expiry;
  };
  return may_hear_more(used, heard_of(disks, roster, answered, id)) &&
         std::ranges::any_of(running_ids(roster),
                             [&](HostId peer) { return peer != id && is_unheard(peer); });
}

// Whether a judge may do without a disk that lags here. A host that seemed to have a disk to spare
// may have lost it since, and renew only there.
bool may_go_unheard(const Disks& disks, const Roster& roster) {
  const Duration awaited = disks.latency() + Link::kLongestLag * 2 / 3;
  const DiskSet behind = disks.where([&](size_t d) { return disks[d].latency() > awaited; });
  return disks.scheduler().defends("any-host-is-heard-out") &&
         ((behind | roster.use_of_disks().not_by_all) & lagging_disks(disks)).any();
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

DiskSet lagging_disks(const Disks& disks) {
  const Time lately = disks.scheduler().now() - disks.timers().fence / 2;
  return disks.usable() & disks.where([&](size_t d) {
    return disks[d].latency() > kLaggingLatency && disks[d].last_answer() > lately;
  });
}

DiskSet worth_rushing(const Disks& disks, size_t rings) {
  return rings <= kMostRushedRings ? lagging_disks(disks) : DiskSet();
}

Time hearing_out_due(const Disks& disks, const Roster& roster, HostId id) {
  const Time now = disks.scheduler().now();
  if (disks.all().count() == 1 || !speaks_of(roster, id, now) || lagging_disks(disks).none() ||
      !disks.scheduler().defends("a-slow-witness-hears-a-host-out"))
    return kNever;
  // While the other disks are down for all, every judge must hear the same ones as this host.
  const auto is_bare = [&](DiskSet some) { return some.count() <= disks.majority(); };
  const DiskSet own = disks.answering() | lagging_disks(disks);
  if (is_bare(own) && is_bare(own | roster.use_of_disks().by_some)) return kNever;
  if (!is_bare(disks_of(roster, id)) && !may_go_unheard(disks, roster)) return kNever;
  const Span span = roster.span(id);
  const Time renewed = now - roster.silence(id, now);
  const Time expired = renewed + span.expiry_with_drift();
  const bool is_over =
      roster.heard_out(id) >= expired || now > renewed + kMostFencesOfAWord * span.fence;
  return is_over ? kNever : expired;
}

// IDs may share a byte, and a live host must not cover for a dead one.
Pulse::Hosts hosts_seen(const Disks& disks, const Roster& roster, Time date) {
  Pulse::Hosts seen{};
  std::bitset<Pulse::Hosts().rests.size()> taken;
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (!speaks_of(roster, id, date)) continue;
    const Duration span = roster.span(id).fence_with_drift();
    const Duration left = span - roster.silence(id, date);
    // It may be this host that is behind. Then the word must hold until its next, however late.
    const bool is_open = left > kAboutToEnd && !roster.stands_still(id) &&
                         disks.scheduler().defends("a-word-on-a-running-host-is-open");
    const uint8_t rest =
        byte_for(is_open || hearing_out_due(disks, roster, id) != kNever ? span : left);
    const size_t byte = byte_of(id);
    seen.rests[byte] = taken[byte] ? std::min(seen.rests[byte], rest) : rest;
    seen.parts.set(part_of(roster.size(), id));
    taken.set(byte);
  }
  return seen;
}

void add_older_word(Pulse::Hosts& seen, const Pulse::Hosts& older, Duration age) {
  seen.parts |= older.parts;
  std::ranges::transform(seen.rests, older.rests, seen.rests.begin(), [&](auto rest, auto old) {
    return std::max(rest, byte_for(rest_in(old) - std::max(age, 0us)));
  });
}

Pulse::Parts parts_watched(const Disks& disks, const Roster& roster) {
  Pulse::Parts unwatched;
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (!is_watched(disks, roster, id)) unwatched.set(part_of(roster.size(), id));
  }
  return ~unwatched;
}

DiskSet disks_lately_used(const Disks& disks, const Roster& roster) {
  Duration longest = disks.timers().fence;
  const auto used = [&] {
    const Time since = disks.scheduler().now() - longest;
    return disks.where([&](size_t d) { return disks[d].last_answer() > since; });
  };
  if (disks.is_everything(used())) return disks.all();
  for (const HostId id : running_ids(roster)) longest = std::max(longest, roster.span(id).fence);
  return used();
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

  const auto must_look = [&](HostId id) {
    return must_look_for_objectors(disks, roster, answered, id);
  };
  if (std::ranges::any_of(ids, must_look)) co_await read_every_pulse(disks, roster, options);

  Duration wait{};
  for (const HostId id : ids) {
    Duration rest{};
    for (const HostId peer : objectors(disks, roster, answered, id))
      rest = std::max(rest, rest_of_word(disks, roster, peer, id));
    if (rest <= kAboutToEnd) wait = std::max(wait, rest);
  }
  if (wait > 0us) co_await disks.scheduler().sleep(wait);
  for (const HostId id : ids) note_whether_watched(disks, roster, answered, id);
}

bool hints_at_a_loss(const Disks& disks, const Pulse& pulse) {
  const DiskSet marked = disks.where([&](size_t d) { return disks[d].stale(); });
  return disks.layout().has_cache() && pulse.has_a_stale_disk &&
         !disks.is_majority(~pulse.skips | marked);
}

}  // namespace tenure
