#include "protocol/leases/courtesy.h"

#include <algorithm>
#include <cmath>

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Next = Courtesy::Manner::Next;

// More bids than this at one moment are a crowd. Their claims would fill this host's filter, and
// many other hosts are likely to want the same leases.
constexpr size_t kCrowd = 8;
// Turns fit inside the drain check that a takeover waits for anyway.
constexpr Duration kLastTakeoverTurn = 1600ms;
constexpr Duration kLastReleaseTurn = 300ms;
// Those who lost in a crowd are in no hurry to learn who won.
constexpr Duration kPacedReadEvery = 25ms;
constexpr Duration kPacedBurst = 8 * kPacedReadEvery;
constexpr Duration kRetryUnreadAfter = 200ms;
constexpr size_t kMostWaitersRead = 32;
constexpr Duration kLongestDeference = 8s;

}  // namespace

Courtesy::Courtesy(Disks& disks, Roster& roster, Areas& areas, Ballots& ballots,
                   Handovers& handovers, Membership& member)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      ballots_(ballots),
      handovers_(handovers),
      member_(member),
      scheduler_(disks.scheduler()),
      vigil_(disks, roster),
      glances_(scheduler_,
               [this]() -> Task<bool> {
                 co_await roster_.read(disks_.layout().table(), From::kOne);
                 co_return true;
               }),
      company_counts_(scheduler_,
                      [this]() -> Task<size_t> { co_return std::exchange(company_, 0); }) {}

Task<std::optional<Outcome>> Courtesy::look(Bid& bid, const Manner& manner) {
  // A handover is expected, and its guest is paused until it ends.
  if (bid.presents != 0 || manner.next == Next::kClaim || bid.stage == Bid::Stage::kClaiming ||
      bid.stage == Bid::Stage::kWon)
    co_return std::nullopt;
  if (manner.next == Next::kFirst) co_return co_await first_look(bid);
  const bool paced = manner.next == Next::kLookInCrowd;
  if (auto rival = co_await known_rival(bid, paced)) co_return rival;
  co_await glances_.next();
  co_return co_await known_rival(bid, paced);
}

// A refusal at first sight goes straight to the caller, so it must rest on a fresh majority read.
Task<std::optional<Outcome>> Courtesy::first_look(Bid& bid) {
  const auto holder = [&]() -> std::optional<HostId> {
    for (const HostId id : roster_.filters().matches(bid.as(EntryState::kHeld))) {
      if (roster_.in_use(id) && id != member_.id()) return id;
    }
    return std::nullopt;
  };
  if (co_await count_company() > kCrowd && !holder()) co_await glances_.next();
  if (const std::optional<HostId> id = holder()) {
    co_await areas_.refresh(*id);
    if (holder() == id) {
      const std::optional<Outcome> rival = co_await ballots_.examine(bid, *id);
      if (rival && (rival->kind == Kind::kHeld || stands_alone(bid, *rival))) co_return rival;
    }
  }
  if (!bid.waits) co_return std::nullopt;
  co_return co_await waiter_ahead(bid);
}

Task<std::optional<Outcome>> Courtesy::known_rival(Bid& bid, bool paced) {
  for (const HostId id : ballots_.suspects_of(bid)) {
    if (!roster_.in_use(id) || id == member_.id()) continue;
    if (paced && !areas_.at_hand(id)) co_await pace();
    const std::optional<Outcome> rival = co_await ballots_.examine(bid, id);
    if (rival && (rival->kind != Kind::kOffered || stands_alone(bid, *rival))) co_return rival;
  }
  co_return std::nullopt;
}

// Whether it is an offer that nobody seems to have taken.
bool Courtesy::stands_alone(const Bid& bid, const Outcome& rival) const {
  return rival.kind == Kind::kOffered && handovers_.taken(bid.lease) < rival.host.generation &&
         roster_.filters().matches(bid.as(EntryState::kSpent)).empty();
}

// The waiter with the latest ticket before ours.
Task<std::optional<Outcome>> Courtesy::waiter_ahead(const Bid& bid) {
  std::vector<HostId> ids = roster_.filters().matches(bid.as(EntryState::kWaiting));
  std::erase_if(ids, [this](HostId id) { return !roster_.in_use(id) || id == member_.id(); });
  std::ranges::sort(ids, std::greater(),
                    [this](HostId id) { return std::pair(roster_.record(id).highest, id); });
  ids.resize(std::min(ids.size(), kMostWaitersRead));
  for (const HostId id : ids) areas_.prefetch(id);
  std::optional<Outcome> ahead;
  for (const HostId id : ids) {
    const std::shared_ptr<const Area> area = co_await areas_.read(id);
    const Entry* entry = area->find(bid.lease);
    if (entry == nullptr || entry->ticket >= bid.ticket || (ahead && ahead->ticket > entry->ticket))
      continue;
    ahead = {Kind::kQueued,
             {id, area->as_of.epoch, roster_.record(id).host_name},
             area->as_of,
             entry->ticket,
             area->changes};
  }
  co_return ahead;
}

// How many bids, this one included, have come this far at the same moment.
Task<size_t> Courtesy::count_company() {
  ++company_;
  return company_counts_.next();
}

Task<> Courtesy::pace() {
  next_paced_read_ = std::max(next_paced_read_, scheduler_.now() - kPacedBurst) + kPacedReadEvery;
  co_await scheduler_.sleep_until(next_paced_read_);
}

Task<> Courtesy::back_off(Bid& bid, Manner& manner, const Outcome& outcome) {
  if (manner.next != Next::kLookInCrowd) manner.next = Next::kLook;
  switch (outcome.kind) {
    case Kind::kUndrained:
      if (outcome.host.id == 0) co_return co_await disks_.changed().wait(scheduler_.now() + 1s);
      co_await Vigil::Watch(vigil_, outcome.host.id, false).await_drain(outcome.undrained);
      break;
    case Kind::kQueued:
      co_await queue_behind(bid, manner, outcome);
      break;
    case Kind::kHeld:
    case Kind::kOffered:
      if (bid.presents != 0) {
        co_await await_exit(bid, outcome, manner, kNever);
      } else {
        co_await await_holder(bid, manner, outcome);
      }
      break;
    default:
      co_await await_exit(bid, outcome, manner, kNever);
  }
}

Task<> Courtesy::await_holder(Bid& bid, Manner& manner, const Outcome& holder) {
  if (bid.waits) {
    if (const std::optional<Outcome> ahead = co_await waiter_ahead(bid))
      co_return co_await queue_behind(bid, manner, *ahead);
  }
  const bool first_in_line = manner.passed_over > 0 && enqueue(bid);
  co_await await_exit(bid, holder, manner, kNever);

  const HostId id = holder.host.id;
  const bool crowd = co_await count_company() > kCrowd;
  if (roster_.retired(id, holder.host.epoch)) {
    scheduler_.reached("courtesy: takes its turn after a death");
    manner = {.next = Next::kLookInCrowd};
    co_await scheduler_.sleep(turn(bid, kLastTakeoverTurn));
  } else if (first_in_line) {
    manner.next = Next::kClaim;
  } else if (crowd) {
    manner.next = Next::kLookInCrowd;
    ++manner.passed_over;
    co_await scheduler_.sleep(turn(bid, kLastReleaseTurn));
  } else {
    manner.next = Next::kLook;
    ++manner.passed_over;
  }
}

// The host ahead may be hung or cut off, so nobody defers to it for long without trying the lease.
Task<> Courtesy::queue_behind(Bid& bid, Manner& manner, const Outcome& ahead) {
  scheduler_.reached("courtesy: queued behind a waiter");
  enqueue(bid);
  manner.passed_over = std::max(manner.passed_over, 1);
  if (co_await await_exit(bid, ahead, manner, scheduler_.now() + manner.defers_for)) {
    manner.next = Next::kClaim;
  } else {
    scheduler_.reached("courtesy: stopped deferring");
    manner.defers_for = std::min(2 * manner.defers_for, kLongestDeference);
  }
}

bool Courtesy::enqueue(Bid& bid) {
  if (bid.stage == Bid::Stage::kQueued) return true;
  // Places in queues must not use up the room for leases.
  if (member_.ledger().size() >= kMaxLeasesPerHost / 4) return false;
  if (!bid.waits || !handovers_.enter(bid, EntryState::kWaiting)) return false;
  bid.stage = Bid::Stage::kQueued;

  return true;
}

// Returns true once the other host is dead, or no longer stands in the way as it did.
Task<bool> Courtesy::await_exit(const Bid& bid, Outcome other, const Manner& manner,
                                Time deadline) {
  const HostId id = other.host.id;
  const Vigil::Watch watch(vigil_, id,
                           manner.next == Next::kLookInCrowd && other.kind == Kind::kHeld);
  // An entry that could not be read may be half written, and then no new record need follow.
  if (other.ticket == 0) {
    co_await watch.await_news(other.seen, scheduler_.now() + kRetryUnreadAfter);
    co_return true;
  }
  const auto stands = [&](EntryState state) {
    if (other.kind == Kind::kQueued) return state != EntryState::kSpent;
    if (other.kind == Kind::kContended) return state == EntryState::kClaiming;
    return state == (other.kind == Kind::kHeld ? EntryState::kHeld : EntryState::kOffered);
  };
  const auto may_stand = [&](EntryState state) {
    return roster_.filters().matches(id, bid.as(state));
  };
  for (;;) {
    co_await watch.await_news(other.seen, deadline);
    if (roster_.retired(id, other.host.epoch)) co_return true;
    const Record& record = roster_.record(id);
    if (record.stamp <= other.seen) co_return false;
    other.seen = record.stamp;
    if (std::exchange(other.changes, record.changes) == record.changes) continue;
    if (std::ranges::none_of(
            std::array{EntryState::kClaiming, EntryState::kHeld, EntryState::kWaiting}, may_stand))
      co_return true;
    const std::shared_ptr<const Area> area = co_await areas_.read(id);
    const Entry* entry = area->find(bid.lease);
    if (entry == nullptr || entry->ticket != other.ticket || !area->up_to_date ||
        !stands(entry->state))
      co_return true;
  }
}

// The delay grows with the logarithm of the rank, so the first waiter has a clear lead whether a
// few of the hosts are waiting or all of them.
Duration Courtesy::turn(const Bid& bid, Duration last) const {
  const std::vector<HostId>& live = roster_.live_ids();
  const uint64_t own = bid.priority(member_.id());
  const auto rank = std::ranges::count_if(live, [&](HostId id) { return bid.priority(id) < own; });
  const double share = std::log1p(rank) / std::log1p(std::max<size_t>(live.size(), 64));
  return std::chrono::duration_cast<Duration>(last * share);
}

}  // namespace tenure
