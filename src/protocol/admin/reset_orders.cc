#include "protocol/admin/reset_orders.h"

#include <set>

#include "base/in_quotes.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"

namespace tenure {
namespace {

constexpr Duration kListenEvery = 3s;
constexpr Duration kListenOnSlowDisksEvery = 6s;
// A host that was frozen must not be reset long after the command has said that it did not obey.
constexpr Duration kOrderLasts = 10s;
constexpr Duration kTimeToObey = 4s;
// An order lasts longer on slow disks, for its post, the host's read and the host's answer.
constexpr int kRoundTripsOfAnOrder = 8;
constexpr Duration kLookEvery = 100ms;

Duration life_of_an_order(const Disks& disks) {
  return kOrderLasts + kRoundTripsOfAnOrder * disks.latency();
}

bool is_a_number(const std::string& text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string::npos;
}

std::vector<HostId> live_ids_named(const Roster& roster, const std::string& name) {
  std::vector<HostId> ids = roster.live_ids();
  std::erase_if(ids, [&](HostId id) { return roster.record(id).host_name != name; });
  return ids;
}

Chore<HostId> find_host(const Roster& roster, const std::string& host) {
  const std::vector<HostId> named = live_ids_named(roster, host);
  if (named.size() == 1) return named[0];
  if (named.size() > 1)
    return setback(Setback::kRefused,
                   "give an ID, as several hosts have the name " + in_quotes(host));

  const std::vector<HostId>& live = roster.live_ids();
  const auto id = std::ranges::find(live, host, [](HostId one) { return std::to_string(one); });
  if (const std::vector strays = roster.strays().running(); id == live.end() && !strays.empty())
    return setback(Setback::kUnavailable, "no order was given: " + describe_stray(strays.front()));
  if (id == live.end())
    return setback(Setback::kRefused,
                   fmt::format("no live host has the name or ID {}. `tenure status --all` has each "
                               "host that is dead or has left, until its ID is used again",
                               in_quotes(host)));
  // The number may be the name of a host that is down. So beside such names, it is an ID only for a
  // host that cannot be named.
  const std::string& name = roster.record(*id).host_name;
  const bool needs_its_id = live_ids_named(roster, name).size() > 1;
  const auto confuses = [&](const HostStatus& other) {
    return other.name == host || (is_a_number(other.name) && !needs_its_id);
  };
  if (std::ranges::none_of(roster.hosts(), confuses)) return *id;
  return setback(Setback::kRefused,
                 fmt::format("no live host has the name {}. Some hosts' names are numbers, so for "
                             "the host with that ID give its name, {}",
                             in_quotes(host), in_quotes(name)));
}

bool has_taken(const Roster& roster, ResetOrder order) {
  return roster.incarnation(order.id) == order.host && roster.record(order.id).ordered;
}

// The marks have room for one order, so this waits until the last has been taken or has lapsed.
// A host that is under an order gives none, or two that fence each other would both be reset.
Task<Chore<ResetOrder>> post_order(Disks& disks, Roster& roster, HostId own_id, HostId id,
                                   Incarnation host) {
  for (;;) {
    const ResetOrder last = roster.board().marks().order;
    const Generation now = roster.clock().at(disks.scheduler().now());
    const bool is_ordered =
        roster.record(own_id).ordered ||
        (last.id == own_id && last.host == roster.incarnation(own_id) && now < last.lapses);
    if (is_ordered && disks.scheduler().defends("an-ordered-host-gives-no-order"))
      co_return setback(Setback::kBusy, "no order was given: this host is itself to be reset");
    const bool is_done = last.id < 1 || last.id > roster.size() ||
                         roster.retired(last.id, last.host.epoch) || has_taken(roster, last);
    if (now >= last.lapses || is_done) {
      const Generation lapses = now + life_of_an_order(disks).count();
      const ResetOrder order{std::max(lapses, last.lapses + 1), id, host};
      roster.board().post(Marks{.order = order});
      co_return order;
    }
    co_await disks.scheduler().sleep(disks.scheduler().random_up_to(10 * kLookEvery));
    const Layout& layout = disks.layout();
    co_await roster.read(Ranges(layout.board()).add({layout.record(last.id)}), From::kMajority);
  }
}

// Watches a host, until the disks show what has become of an order to it.
class OrderWatch {
 public:
  enum class Outcome : uint8_t {
    kReset,
    kLeft,
    kSilent,     // It has had its verdict, but nothing shows that it took the order.
    kIgnored,    // It has not obeyed, and never will.
    kDisplaced,  // The same, and another order took this one's place before it lapsed.
  };

  OrderWatch(Disks& disks, Roster& roster, ResetOrder order)
      : disks_(disks), roster_(roster), scheduler_(disks.scheduler()), order_(order) {}

  Task<Outcome> await_outcome() {
    for (;;) {
      co_await scheduler_.sleep(kLookEvery);
      co_await look();
      const bool is_dead = has_verdict();
      if (is_dead && has_obeyed_) co_return Outcome::kReset;
      if (!is_dead && !has_left() && (has_heard() || !is_too_late())) continue;

      const Range record{disks_.layout().record(order_.id)};
      const Reading reading = co_await roster_.read(record, {From::kMajority, Lane::kUrgent});
      const bool is_sure = reading.proves(record);
      if (has_left()) co_return Outcome::kLeft;
      if (is_dead) co_return (is_sure && has_heard()) ? Outcome::kReset : Outcome::kSilent;
      if (is_sure && !has_heard() && !has_verdict())
        co_return was_displaced_ ? Outcome::kDisplaced : Outcome::kIgnored;
    }
  }

  // Whether the host may have listened on a disk that the order did not reach in time.
  bool may_have_missed_it() const {
    const Pulse& pulse = roster_.pulse(order_.id);
    const bool runs = pulse.clock + kListenOnSlowDisksEvery.count() >= order_.lapses;
    return runs && pulse.reach && (pulse.reach->in_use & ~reached_).any();
  }

  bool has_heard() const { return has_obeyed_ || has_taken(roster_, order_); }

 private:
  bool has_the_record() const { return roster_.incarnation(order_.id) == order_.host; }
  bool has_left() const { return has_the_record() && roster_.record(order_.id).left; }
  bool has_verdict() const { return roster_.retired(order_.id, order_.host.epoch); }

  // The host goes by its own clock, which has at least kept time since its last pulse.
  bool is_too_late() const {
    const Duration since = scheduler_.now() - roster_.renewals(order_.id).newest();
    return roster_.pulse(order_.id).clock + (since - drift_allowance(since)).count() >=
           order_.lapses + kTimeToObey.count();
  }

  Task<> look() {
    const Layout& layout = disks_.layout();
    const std::vector ids{order_.id};
    Ranges ranges(layout.marks());
    add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids);
    const Reading reading = co_await roster_.read(ranges, From::kAll);
    if (roster_.clock().at(scheduler_.now() + kListenOnSlowDisksEvery) < order_.lapses) {
      for (const size_t place : places_in(reading.intact(layout.marks())))
        reached_[place] = decode_marks(reading.copy(place, layout.marks())).order == order_;
    }
    roster_.board().mend();
    was_displaced_ |= roster_.board().marks().order.id != order_.id &&
                      roster_.clock().at(scheduler_.now()) < order_.lapses;
    const Pulse& pulse = roster_.pulse(order_.id);
    has_obeyed_ |= pulse.stamp.incarnation() == order_.host && pulse.obeys_an_order();
    co_await judge_expiries(disks_, roster_, ids);
  }

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  const ResetOrder order_;
  DiskSet reached_;
  bool has_obeyed_ = false;
  bool was_displaced_ = false;
};

Chore<> report(OrderWatch::Outcome outcome, const std::string& host) {
  using enum OrderWatch::Outcome;
  const auto say = [&](Setback::Kind kind, std::string_view what) {
    return setback(kind, fmt::format("host {} {}", in_quotes(host), what));
  };
  if (outcome == kReset) return {};
  if (outcome == kLeft) return say(Setback::kRefused, "has left the cluster, and was not reset");
  if (outcome == kSilent) {
    return say(Setback::kUnavailable,
               "has stopped renewing and lost its leases. It did not answer the order, so it is "
               "unknown whether it was reset");
  }
  return say(Setback::kBusy,
             "did not obey, so it keeps its leases until a fence time after it stops renewing");
}

DiskSet unwritten_by_some(const Disks& disks, const Roster& roster) {
  DiskSet lacked = roster.use_of_disks().not_by_all;
  for (const HostId id : roster.live_ids()) {
    const DiskSet lacks = roster.pulse(id).lacks;
    if (lacks.any() && roster.silence(id, disks.scheduler().now()) < roster.span(id).expiry)
      lacked |= lacks;
  }
  return lacked;
}

// A read of one disk seldom or never goes to one that is slower than another.
bool favours_a_disk_that_a_peer_lacks(const Disks& disks, const Roster& roster) {
  Duration least = 24h;
  for (const size_t place : places_in(disks.answering()))
    least = std::min(least, disks[place].latency());
  const Duration as_quick = least + std::min<Duration>(least / 8 + 200us, 1ms);
  const DiskSet favoured =
      disks.answering() & disks.where([&](size_t d) { return disks[d].latency() <= as_quick; });
  return (favoured & unwritten_by_some(disks, roster)).any();
}

// In a large fleet only a few hosts know what the operator's host lacks, so they pass its order on.
Task<> listen(Disks& disks, Roster& roster, From from) {
  const SectorNo marks = disks.layout().marks();
  const Reading reading = co_await read(disks, marks, {from, Lane::kHint});
  std::set<ResetOrder> orders;
  for (const size_t place : places_in(reading.intact(marks)))
    orders.insert(decode_marks(reading.copy(place, marks)).order);
  if (orders.empty()) co_return;
  const ResetOrder newest = *orders.rbegin();
  // Hosts that all saw fresh counts of comparisons would be too quick to replace the comparer.
  roster.board().learn(Marks{.order = newest});
  if (orders.size() == 1 || newest.lapses <= roster.clock().at(disks.scheduler().now())) co_return;
  roster.board().absorb(reading);
  roster.board().post(Marks{.order = newest});
}

template <typename T>
Task<std::optional<T>> within(Scheduler& scheduler, Duration time, Task<T> task) {
  return with_deadline(scheduler, scheduler.now() + time, std::move(task));
}

Duration patience_with_disks(const Disks& disks) { return 3 * life_of_an_order(disks); }

tl::unexpected<Setback> not_given() {
  return setback(Setback::kUnavailable, "no order was given: too few disks answer");
}

}  // namespace

Task<Chore<>> order_reset(Disks& disks, Roster& roster, events::Chronicle& chronicle, HostId own_id,
                          std::string host) {
  if (!co_await within(disks.scheduler(), patience_with_disks(disks),
                       roster.read(disks.layout().table(), From::kMajority)))
    co_return not_given();
  const Chore<HostId> id = find_host(roster, host);
  if (!id) co_return tl::unexpected(id.error());
  if (*id == own_id) co_return setback(Setback::kRefused, "that is this host: run it on another");
  co_return co_await order_reset_of(disks, roster, chronicle, own_id, *id, roster.incarnation(*id),
                                    host);
}

Task<Chore<>> order_reset_of(Disks& disks, Roster& roster, events::Chronicle& chronicle,
                             HostId own_id, HostId id, Incarnation target, std::string host) {
  Scheduler& scheduler = disks.scheduler();
  const Duration patience = patience_with_disks(disks);
  for (bool is_repeated = false;;) {
    const ResetOrder ahead = roster.board().marks().order;
    const auto order =
        co_await within(scheduler, patience, post_order(disks, roster, own_id, id, target));
    if (!order && roster.board().marks().order != ahead) continue;  // The queue is moving.
    if (!order) co_return not_given();
    if (!*order) co_return tl::unexpected(order->error());
    scheduler.log(LogLevel::kWarning, "ordered host {} (ID {}) to reset itself", in_quotes(host),
                  id);
    chronicle.record({"order", roster.record(id).host_name, "ordered to reset itself"});

    OrderWatch watch(disks, roster, **order);
    const auto outcome =
        co_await within(scheduler, life_of_an_order(disks) + kTimeToObey + disks.time_to_settle(),
                        watch.await_outcome());
    // Of two orders that are given at once, one is never seen.
    if (outcome == OrderWatch::Outcome::kDisplaced) continue;
    // By now this host's watchers know which disks it lacks, and pass its order on.
    if (outcome == OrderWatch::Outcome::kIgnored && watch.may_have_missed_it() &&
        !std::exchange(is_repeated, true))
      continue;
    if (outcome) co_return report(*outcome, host);
    co_return setback(Setback::kUnavailable,
                      fmt::format("host {} {} the order, but the disks do not show whether it has "
                                  "been reset: see `tenure status`",
                                  in_quotes(host), watch.has_heard() ? "has heard" : "was sent"));
  }
}

Task<> obey_reset_orders(Disks& disks, Roster& roster, Membership& member) {
  Scheduler& scheduler = disks.scheduler();
  for (Time looked = kLongAgo; !member.obeys_an_order();) {
    const Duration period =
        member.pulses().needs_a_slow_disk() ? kListenOnSlowDisksEvery : kListenEvery;
    const bool is_one_sided = favours_a_disk_that_a_peer_lacks(disks, roster);
    const Time due =
        std::max(looked, is_one_sided ? kLongAgo : roster.board().marks_read()) + period;
    if (scheduler.now() >= due) {
      co_await listen(disks, roster, is_one_sided ? From::kSettled : From::kOne);
      looked = scheduler.now();
    } else {
      co_await scheduler.sleep_until(std::min(due, scheduler.now() + 1s));
    }
    const ResetOrder& order = roster.board().marks().order;
    if (order.id == member.id() && order.host == member.incarnation() &&
        roster.clock().at(scheduler.now()) < order.lapses)
      co_await member.take_order(order.lapses + kTimeToObey.count());
  }
  co_await member.hasten_reset();
}

}  // namespace tenure
