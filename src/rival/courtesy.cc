#include "rival/courtesy.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tenure::rival {
namespace {

constexpr int64_t kCrowd = 8;
constexpr Duration kLastTurn = 1600ms;
constexpr Duration kPace = 25ms;

}  // namespace

Courtesy::Courtesy(Disks& disks, Roster& roster, Areas& /*areas*/, Ballots& /*ballots*/,
                   Entries& entries, Membership& member)
    : roster_(roster), entries_(entries), member_(member), scheduler_(disks.scheduler()) {}

Task<> Courtesy::back_off(Bid& bid, Manner& manner, const Outcome& outcome) {
  if (outcome.kind == Outcome::Kind::kUndrained) {
    co_await Vigil::Watch(entries_.vigil(), outcome.host.id, false).await_drain(outcome.undrained);
    co_return;
  }
  const auto refusal = Ballots::refusal(*entries_.last(bid.lease));
  if (!refusal) co_return;
  const auto& [vote, place] = *refusal;
  if (outcome.kind == Outcome::Kind::kHeld) {
    manner = {};
    co_return co_await await_holder(bid, vote, place);
  }
  const Time since = manner.contended_since.value_or(scheduler_.now() - 2ms);
  manner.contended_since = since;
  co_await entries_.acceptor(place).voter().linger(vote.slot.writer, since);
}

// A release shows only in the slot, so each lease is polled. A crowd shares four polls a second.
Task<> Courtesy::await_holder(const Bid& bid, Vote held, size_t place) {
  const std::shared_ptr<bool> counted = waiters_;
  const Token holder = held.slot.writer;
  const Vigil::Watch watch(entries_.vigil(), holder.id, true);
  for (const Time began = scheduler_.now();;) {
    const Time now = scheduler_.now();
    const int64_t waiters = counted.use_count() - 1;
    const Duration rest =
        waiters > kCrowd ? 250ms * waiters : std::clamp<Duration>((now - began) / 4, 4ms, 250ms);
    co_await watch.await_news({holder.epoch, std::numeric_limits<uint64_t>::max()},
                              now + rest / 2 + scheduler_.random_up_to(rest));
    if (roster_.retired(holder.id, holder.epoch)) co_return co_await take_turn(bid);
    const std::optional<Slot> slot = co_await with_deadline(
        scheduler_, scheduler_.now() + 1s, entries_.acceptor(place).read_slot(held.sector));
    if (!slot || !slot->taken || slot->writer != holder) co_return;
  }
}

Task<> Courtesy::take_turn(const Bid& bid) {
  const std::vector<HostId>& live = roster_.live_ids();
  const auto draw = [&](HostId id) { return scramble(bid.key.low + id); };
  const uint64_t own = draw(member_.id());
  const auto rank = std::ranges::count_if(live, [&](HostId id) { return draw(id) < own; });
  const double share = std::log1p(rank) / std::log1p(std::max<size_t>(live.size(), 64));
  co_await scheduler_.sleep(std::chrono::duration_cast<Duration>(kLastTurn * share));
  next_paced_ = std::max(next_paced_, scheduler_.now() - kCrowd * kPace) + kPace;
  co_await scheduler_.sleep_until(next_paced_);
}

}  // namespace tenure::rival
