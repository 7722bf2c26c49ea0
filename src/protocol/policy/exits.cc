#include "protocol/policy/exits.h"

#include <algorithm>

#include "base/on_exit.h"
#include "protocol/layout/cohorts.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

constexpr int64_t kFewAmongMany = 4;
constexpr Duration kTurnToReadAnArea = 250ms;

// The states in which a host may have an entry that somebody waits behind.
constexpr std::array kStatesInTheWay{EntryState::kClaiming, EntryState::kHeld,
                                     EntryState::kWaiting,  EntryState::kClaimingShare,
                                     EntryState::kSharing,  EntryState::kAwaitingShare};

// A writer in line waits for the whole turn of the host ahead.
bool still_stands(const Bid& bid, const Outcome& other, const Entry& entry) {
  if (other.by_cohort ? cohort_of(entry.ticket) != cohort_of(other.ticket)
                      : entry.ticket != other.ticket)
    return false;
  if (entry.state == EntryState::kAwaitingDrain) return false;
  if (other.kind == Kind::kAbandoned) return (entry.connected & other.undrained).any();
  if (other.kind == Kind::kUndrained) return (entry.undrained & other.undrained) == other.undrained;
  if (other.kind != Kind::kQueued) return entry.state == other.state;
  return bid.shared ? entry.is_in_line() || entry.is_claim() : entry.state != EntryState::kSpent;
}

}  // namespace

Task<bool> Exits::await(const Bid& bid, Outcome other, Poller::Pace pace, Time deadline) {
  const HostId id = other.host.id;
  const Poller::Watch watch(poller_, id, pace);
  if (other.ticket == 0) {
    co_await watch.await_news(other.seen, scheduler_.now() + kRetryUnreadAfter);
    co_return true;
  }
  const bool is_among_many = pace == Poller::Pace::kAmongMany;
  among_many_ += is_among_many ? 1 : 0;
  const OnExit leave([&] { among_many_ -= is_among_many ? 1 : 0; });
  for (;;) {
    const Time read = scheduler_.now();
    co_await watch.await_news(other.seen, deadline);
    if (is_among_many) co_await trust_the_filter(bid, other, watch, read, deadline);
    const Stamp seen = other.seen;
    if (co_await has_left(bid, other)) co_return true;
    if (other.seen == seen) co_return false;
  }
}

// After a storm each host waits for every winner, and sees all their records change with each read
// of the table. Their filters show a release, so the areas are read only by turns, for what they
// hide.
Task<> Exits::trust_the_filter(const Bid& bid, const Outcome& other, const Poller::Watch& watch,
                               Time read, Time deadline) {
  if (among_many_ <= kFewAmongMany || !scheduler_.defends("losers-trust-the-filters")) co_return;
  const Duration turns = (among_many_ - kFewAmongMany) * kTurnToReadAnArea;
  const Time due = std::min(read + turns / 2 + scheduler_.random_up_to(turns), deadline);
  const HostId id = other.host.id;
  while (scheduler_.now() < due && !roster_.retired(id, other.host.epoch) &&
         roster_.filters().matches(id, bid.as(other.state)))
    co_await watch.await_news(roster_.record(id).stamp, due);
}

bool Exits::may_stand(const Bid& bid, const Outcome& other) const {
  return !roster_.retired(other.host.id, other.host.epoch) &&
         std::ranges::any_of(kStatesInTheWay, [&](EntryState state) {
           return roster_.filters().matches(other.host.id, bid.as(state));
         });
}

Task<bool> Exits::has_left(const Bid& bid, Outcome& other) {
  const HostId id = other.host.id;
  if (roster_.retired(id, other.host.epoch)) co_return true;
  const Record& record = roster_.record(id);
  if (record.stamp <= other.seen) co_return false;
  other.seen = record.stamp;
  if (std::exchange(other.changes, record.changes) == record.changes) co_return false;
  if (!may_stand(bid, other)) co_return true;
  const std::shared_ptr<const Area> area = co_await areas_.read(id, bid.key);
  const Entry* entry = area->find(bid.lease);
  co_return entry == nullptr || !area->up_to_date || !still_stands(bid, other, *entry);
}

}  // namespace tenure
