#include "protocol/trust/saved_records.h"

#include "base/backoff.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"

namespace tenure {
namespace {

constexpr Duration kShortestRest = 100ms;
constexpr Duration kLongestRest = 4s;

// When the next connection will be old enough for its rings to count.
Time next_to_settle(const Disks& disks) {
  Time next = kNever;
  for (const size_t place : places_in(disks.usable())) {
    const Time settles = disks[place].session_began() + disks.longest_span().fence_with_drift();
    if (settles > disks.scheduler().now()) next = std::min(next, settles);
  }
  return next;
}

}  // namespace

Task<> await_saved_records(Disks& disks, Roster& roster, std::function<Lane()> lane,
                           Traces& saved) {
  Scheduler& scheduler = disks.scheduler();
  const Layout& layout = disks.layout();
  std::vector<HostId> ids = roster.ids();
  // A bad slot may hide a holder whose door is only on the other disks. By then it has been reset,
  // or has renewed in a good one.
  const Time holders_show = scheduler.now() + disks.longest_span().fence_with_drift();
  int looks = 0;
  for (Backoff backoff(scheduler, kShortestRest, kLongestRest);;) {
    Ranges ranges;
    // Doors are needed only for a ring that is not whole, which the first look shows.
    if (looks++ > 0) {
      for (const HostId id : ids) ranges.add(layout.doors(id));
    }
    add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids);
    const Reading reading = co_await roster.read(ranges, {From::kAll, lane()});
    std::erase_if(ids, [&](HostId id) {
      const bool is_free = roster.retired(id, roster.newest_epoch(id));
      if (!is_conclusive(disks, reading, whole_rings(reading, layout, id))) {
        const auto [first, count] = layout.doors(id);
        return is_free && reading.started() >= holders_show && reading.contains(first) &&
               is_conclusive(disks, reading, reading.intact(first) & reading.intact(first + 1));
      }
      if (is_free) return true;
      const Pulse& pulse = roster.pulse(id);
      if (pulse.saved == 0) return true;
      const Trace& trace = saved.try_emplace(id, 0, pulse.stamp.epoch, pulse.saved).first->second;
      return roster.retired(id, trace.epoch) || records_showing(reading, layout, id, trace).any();
    });
    if (ids.empty()) co_return;
    scheduler.reached("recovery: waited for a record that a pulse names");
    co_await scheduler.sleep_until(
        std::min(scheduler.now() + backoff.next(), next_to_settle(disks)));
    co_await judge_due(disks, roster, ids);
  }
}

}  // namespace tenure
