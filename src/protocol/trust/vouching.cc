#include "protocol/trust/vouching.h"

#include <ranges>

#include "base/backoff.h"
#include "protocol/roster/hearing.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"
#include "protocol/trust/rises.h"

namespace tenure {
namespace {

constexpr Duration kFirstLook = 100ms;
constexpr Duration kSlowestLook = 8s;
constexpr int kLooksPerRenewal = 8;
constexpr Duration kLookForATurnEvery = 250ms;
// Time for a peer to take a voucher, and to give one.
constexpr Duration kLongestWaitToReload = 12s;

// Finds pulses that were sent to one disk after it began to listen.
//
// A slot's first rise may be a late write from a connection that broke. But a slot takes new
// contents only once every earlier write to it has ended, so the second was sent after the first
// had landed.
struct LivePulses {
  Disks& disks;
  Board& board;
  Link& link;
  Hearing hearing;
  uint64_t session = link.session();
  std::map<HostId, Rises> slots{};

  Task<std::vector<Pulse>> listen() {
    const int needed = disks.scheduler().defends("voucher-rises-twice") ? 2 : 1;
    std::vector<Pulse> live;
    for (const auto& [id, pulse] : co_await hearing.listen(Lane::kBallot)) {
      Rises& rises = slots[id];
      rises.note(pulse.stamp);
      if (rises.count >= needed && pulse.stamp == rises.seen) live.push_back(pulse);
    }
    for (const Pulse& pulse : live) {
      board.hear_of(pulse.step);
      if (link.session() == session && pulse.has_settled)
        link.standing().note_a_settled_peer(disks.at_least_a_claims(pulse.setting.awaited).fence);
    }
    co_return live;
  }
};

Task<bool> await_a_peers_word(Disks& disks, Roster& roster, HostId own_id, size_t place) {
  // The last pulse of a host that has just died vouches too.
  const auto runs = [&](const std::pair<HostId, Pulse>& host) {
    const Timers& timers = disks.timers();
    const Duration late = time_for_a_restore(timers) + (disks.slow().any() ? timers.refresh() : 0s);
    return std::ranges::binary_search(roster.live_ids(), host.first) &&
           host.second.clock >= roster.clock().at(disks.scheduler().now() - late);
  };
  Hearing hearing(disks, roster, place);
  for (std::map<HostId, Rises> slots;; co_await disks.scheduler().sleep(kLookForATurnEvery)) {
    const std::vector heard = co_await hearing.listen(Lane::kBallot);
    const auto found = std::ranges::find_if(heard, runs);
    const HostId first = found != heard.end() ? found->first : own_id;
    for (const auto& [id, pulse] : heard) {
      slots[id].note(pulse.stamp);
      const bool will_do = own_id == first ? id != own_id && slots[id].count >= 2 : id == first;
      if (will_do && pulse.vouches) co_return true;
    }
  }
}

}  // namespace

DiskSet doors_showing(const Reading& reading, const Layout& layout, HostId id, const Trace& trace) {
  if (trace.door == 0) return reading.answered();
  return reading.at_least(layout.door(id, trace.door), {trace.door, 0});
}

DiskSet records_showing(const Reading& reading, const Layout& layout, HostId id,
                        const Trace& trace) {
  if (trace.highest == 0) return reading.answered();
  const SectorNo sector = layout.record(id);
  DiskSet disks = reading.at_least(sector, {trace.epoch, 0});
  for (const size_t place : places_in(disks))
    disks[place] = decode_record(reading.copy(place, sector)).highest >= trace.highest;
  return disks;
}

Task<> await_on_majority(Disks& disks, Roster& roster, Traces traces, Time excused_from,
                         Lane lane) {
  Scheduler& scheduler = disks.scheduler();
  const Layout& layout = disks.layout();
  for (Backoff backoff(scheduler, kFirstLook, kSlowestLook); !traces.empty();) {
    co_await scheduler.sleep(backoff.next());
    const auto keys = std::views::keys(traces);
    const std::vector<HostId> ids(keys.begin(), keys.end());
    co_await judge_due(disks, roster, ids);
    Ranges ranges;
    for (const auto& [id, trace] : traces) {
      if (trace.door != 0) ranges.add(layout.doors(id));
    }
    add_records(add_notices(ranges, layout, ids), layout, ids);
    const Reading reading = co_await roster.read(ranges, {From::kAll, lane});
    const bool excused = reading.started() >= excused_from;
    std::erase_if(traces, [&](const auto& traced) {
      const auto& [id, trace] = traced;
      return (excused || disks.is_majority(doors_showing(reading, layout, id, trace))) &&
             ((excused && roster.retired(id, trace.epoch)) ||
              disks.is_majority(records_showing(reading, layout, id, trace)));
    });
  }
}

Task<bool> has_posted_all(Disks& disks, Roster& roster, Lane lane) {
  const Reading board = co_await roster.read(disks.layout().board(), {From::kAll, lane});
  const DiskSet lacking = disks.where([&](size_t d) { return roster.board().lacking(d); });
  roster.board().mend();
  co_return disks.is_majority(board.answered() & ~lacking);
}

Task<> await_soundness(Disks& disks, Roster& roster, Traces traces, Time excused_from) {
  co_await await_on_majority(disks, roster, std::move(traces), excused_from);
  Backoff backoff(disks.scheduler(), kFirstLook, kSlowestLook);
  while (!co_await has_posted_all(disks, roster, Lane::kBallot))
    co_await disks.scheduler().sleep(backoff.next());
}

Task<bool> await_voucher(Disks& disks, Roster& roster, size_t place) {
  LivePulses live{disks, roster.board(), disks[place], {disks, roster, place}};
  // A disk may be trusted blind for as long as another is away.
  const bool audited = disks[place].standing().audited();
  const Duration rest = disks.timers().refresh() / (audited ? 1 : kLooksPerRenewal);
  for (;; co_await disks.scheduler().sleep(rest)) {
    const std::vector<Pulse> pulses = co_await live.listen();
    if (std::ranges::any_of(pulses, &Pulse::vouches_fully)) co_return true;
    const bool vouched = disks.scheduler().defends("voucher-must-say-so")
                             ? std::ranges::any_of(pulses, &Pulse::vouches)
                             : !pulses.empty();
    if (vouched && !audited) co_return false;
  }
}

Task<> await_a_settled_peer(Disks& disks, Roster& roster, size_t place) {
  LivePulses live{disks, roster.board(), disks[place], {disks, roster, place}};
  for (;; co_await disks.scheduler().sleep(disks.timers().refresh() / kLooksPerRenewal)) {
    const std::vector<Pulse> pulses = co_await live.listen();
    if (std::ranges::any_of(pulses, &Pulse::has_settled)) co_return;
  }
}

Task<> await_turn_to_reload(Disks& disks, Roster& roster, HostId own_id) {
  const DiskSet vouched = disks.vouched_for(false);
  if (disks.has_all_in_use(disks.answering()) || roster.live_ids().size() < 2 ||
      !disks.is_majority(vouched & disks.answering()) ||
      !disks.scheduler().defends("daemons-reload-by-turns")) {
    co_return;
  }
  const auto await_word = [&](size_t place) -> Task<> {
    co_await with_deadline(disks.scheduler(), disks.scheduler().now() + kLongestWaitToReload,
                           await_a_peers_word(disks, roster, own_id, place));
  };
  std::vector<Task<>> waits;
  for (const size_t place : places_in(vouched & disks.answering()))
    waits.push_back(await_word(place));
  co_await run_together(disks.scheduler(), std::move(waits));
}

}  // namespace tenure
