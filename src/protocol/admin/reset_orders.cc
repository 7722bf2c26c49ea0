#include "protocol/admin/reset_orders.h"

#include "base/in_quotes.h"
#include "protocol/core/rings.h"
#include "protocol/core/verdicts.h"

namespace tenure {
namespace {

constexpr Duration kListenEvery = 3s;
constexpr Duration kListenOnSlowDisksEvery = 6s;
// A host that was frozen must not be reset long after the command has said that it did not obey.
constexpr Duration kOrderLasts = 10s;
constexpr Duration kTimeToObey = 4s;
constexpr Duration kLookEvery = 100ms;

Chore<HostId> find_host(const Roster& roster, const std::string& host) {
  std::vector<HostId> named;
  std::optional<HostId> numbered;
  for (const HostId id : roster.live_ids()) {
    if (roster.record(id).host_name == host) named.push_back(id);
    if (std::to_string(id) == host) numbered = id;
  }
  if (named.size() == 1) return named[0];
  if (named.empty() && numbered) return *numbered;
  return setback(Setback::kRefused,
                 named.empty() ? "no live host has the name or ID " + in_quotes(host)
                               : "give an ID, as several hosts have the name " + in_quotes(host));
}

// The marks have room for one order, so this waits until the last has had its effect or lapsed.
Task<Chore<ResetOrder>> post_order(Disks& disks, Roster& roster, HostId own_id, std::string host) {
  co_await roster.read(disks.layout().table(), From::kMajority);
  const Chore<HostId> id = find_host(roster, host);
  if (!id) co_return tl::unexpected(id.error());
  if (*id == own_id) co_return setback(Setback::kRefused, "that is this host: run it on another");
  const Incarnation target = roster.incarnation(*id);
  for (;;) {
    const ResetOrder last = roster.board().marks().order;
    const Generation now = roster.clock().at(disks.scheduler().now());
    const bool is_done =
        last.id < 1 || last.id > roster.size() || roster.retired(last.id, last.host.epoch);
    if (now >= last.lapses || is_done) {
      const ResetOrder order{std::max<Generation>(now + kOrderLasts.count(), last.lapses + 1), *id,
                             target};
      roster.board().post(Marks{.order = order});
      co_return order;
    }
    co_await disks.scheduler().sleep(disks.scheduler().random_up_to(10 * kLookEvery));
    co_await roster.read(disks.layout().board(), From::kMajority);
  }
}

Task<bool> await_verdict(Disks& disks, Roster& roster, ResetOrder order, bool& was_displaced) {
  const std::vector ids{order.id};
  while (!roster.retired(order.id, order.host.epoch)) {
    co_await disks.scheduler().sleep(kLookEvery);
    Ranges ranges;
    add_rings(add_notices(ranges, disks.layout(), ids).add({disks.layout().marks()}),
              disks.layout(), ids);
    co_await roster.read(ranges, From::kAll);
    roster.board().mend();
    was_displaced |= roster.board().marks().order.id != order.id &&
                     roster.clock().at(disks.scheduler().now()) < order.lapses;
    co_await judge_expiries(disks, roster, ids);
  }
  co_return true;
}

}  // namespace

Task<Chore<>> order_reset(Disks& disks, Roster& roster, events::Chronicle& chronicle, HostId own_id,
                          std::string host) {
  Scheduler& scheduler = disks.scheduler();
  const auto posted = co_await with_deadline(scheduler, scheduler.now() + 3 * kOrderLasts,
                                             post_order(disks, roster, own_id, host));
  if (!posted)
    co_return setback(Setback::kUnavailable,
                      "no order was given: too few disks answer, or other orders are in the way");
  if (!*posted) co_return tl::unexpected(posted->error());
  const ResetOrder order = **posted;
  scheduler.log(LogLevel::kWarning, "ordered host {} (ID {}) to reset itself", in_quotes(host),
                order.id);
  chronicle.record({"order", roster.record(order.id).host_name, "ordered to reset itself"});

  bool was_displaced = false;
  const auto verdict_within = [&](Duration time) {
    return with_deadline(scheduler, scheduler.now() + time,
                         await_verdict(disks, roster, order, was_displaced));
  };
  if (co_await verdict_within(kOrderLasts + kTimeToObey)) co_return {};
  if (!roster.pulse(order.id).obeys_an_order()) {
    // Of two that are given at once, one is never seen.
    if (was_displaced)
      co_return co_await order_reset(disks, roster, chronicle, own_id, std::move(host));
    co_return setback(Setback::kBusy,
                      fmt::format("host {} did not obey, so it keeps its leases until a fence time "
                                  "after it stops renewing",
                                  in_quotes(host)));
  }
  if (co_await verdict_within(disks.time_to_settle())) co_return {};
  co_return setback(
      Setback::kUnavailable,
      fmt::format("host {} has obeyed, but the disks do not yet show that it has been reset",
                  in_quotes(host)));
}

Task<> obey_reset_orders(Disks& disks, Roster& roster, Membership& member) {
  Scheduler& scheduler = disks.scheduler();
  const SectorNo marks = disks.layout().marks();
  for (Time looked = kLongAgo;;) {
    const Duration period =
        member.pulses().needs_a_slow_disk() ? kListenOnSlowDisksEvery : kListenEvery;
    const Time due = std::max(looked, roster.board().marks_read()) + period;
    if (scheduler.now() >= due) {
      // Hosts that all saw fresh counts of comparisons would be too quick to replace the comparer.
      const Reading reading = co_await read(disks, marks, {From::kOne, Lane::kHint});
      if (const auto found = reading.newest(marks))
        roster.board().learn(Marks{.order = decode_marks(*found).order});
      looked = scheduler.now();
    } else {
      co_await scheduler.sleep_until(std::min(due, scheduler.now() + 1s));
    }
    const ResetOrder& order = roster.board().marks().order;
    if (order.id == member.id() && order.host == member.incarnation() &&
        roster.clock().at(scheduler.now()) < order.lapses)
      co_await member.hasten_reset();
  }
}

}  // namespace tenure
