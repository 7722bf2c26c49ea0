#include "protocol/policy/queues.h"

#include <algorithm>

namespace tenure {
namespace {

using Next = Manner::Next;
using Pace = Poller::Pace;

constexpr Duration kExpectsRivalsFor = 10s;
constexpr Duration kLongestDeference = 8s;
// A crowd's members overtake each other all the time, and a strict order costs a poll a turn.
constexpr Duration kOvertakenFor = 1s;
// Enough for a poll and a claim. A waiter that has died costs this at every turn until its verdict.
constexpr Duration kHeadStart = 100ms;

}  // namespace

bool Queues::is_hot(const Bid& bid, const Outcome& rival) const {
  return bid.queues &&
         rival.host.generation + kLongTenure.count() > roster_.clock().at(scheduler_.now());
}

// Of a crowd's first ballots all but one are lost, and each reads the table from a majority. So a
// host whose last request met rivals stands in line first, and reads it from one disk.
Task<std::optional<Outcome>> Queues::first_look(Bid& bid) {
  if (!bid.queues || bid.shared || scheduler_.now() > met_rivals_at_ + kExpectsRivalsFor) {
    if (!co_await scout_.look_at_line(bid)) co_return std::nullopt;
    co_return co_await waiter_ahead(bid);
  }
  scheduler_.reached("contention: stood in line before its first claim");
  const Time began = scheduler_.now();
  ballots_.stand_in_line(bid);
  co_await member_.mirror().await_majority(member_.mirror().newest());
  co_await scout_.glance(bid);
  bid.round = scheduler_.now() - began;
  met_rivals_at_ = ballots_.rivals().contenders(bid).empty() ? kLongAgo : scheduler_.now();
  if (auto holder = co_await scout_.confirmed_holder(bid)) co_return holder;
  co_return co_await waiter_ahead(bid);
}

bool Queues::is_idle(const Outcome& waiter) const {
  const auto idle = idle_tickets_.find(waiter.host.id);
  return idle != idle_tickets_.end() && idle->second == waiter.ticket;
}

Task<std::optional<Outcome>> Queues::find_place(Bid& bid) {
  bid.line = co_await ballots_.rivals().line_ahead(bid);
  bid.oldest = bid.line.empty() ? std::nullopt : std::optional(bid.line.back());
  if (!bid.shared) std::erase_if(bid.line, [this](const Outcome& w) { return is_idle(w); });
  if (bid.line.empty()) co_return std::nullopt;
  co_return bid.line.front();
}

// A waiter that seemed idle may only have been waiting behind one that is.
Task<std::optional<Outcome>> Queues::waiter_ahead(Bid& bid) {
  if (!bid.queues) co_return std::nullopt;
  const std::optional<Outcome> ahead = co_await find_place(bid);
  if (!ahead) co_await let_the_overtaken_go(bid);
  co_return ahead;
}

Task<bool> Queues::join(Bid& bid, Manner& manner, const Outcome& rival) {
  met_rivals_at_ = scheduler_.now();
  // If a later request has the lease, the waiter has let its turn go by.
  const Outcome& waiter = manner.deferred_to;
  if (waiter.ticket != 0 && waiter.ticket < rival.ticket) pass(waiter);
  // A writer's ballot seeks no waiters, as it would have to read most groups' pages at each turn.
  if (bid.sight.is_proof() && bid.sight.suspects && !bid.shared) co_await scout_.glance(bid);
  // A bid that met the holder with no ballot has seen no line either.
  if (!bid.has_read_table && bid.stage == Bid::Stage::kIdle) co_await scout_.look_at_line(bid);
  if (const auto ahead = co_await find_place(bid)) {
    co_await wait_behind(bid, manner, *ahead);
    co_return true;
  }
  ballots_.stand_in_line(bid);
  co_return false;
}

// The host ahead may be hung or cut off, so no writer defers to it for long without trying the
// lease. A reader must, because the writer ahead may have to wait long for other readers.
Task<> Queues::wait_behind(Bid& bid, Manner& manner, const Outcome& ahead) {
  scheduler_.reached("contention: queued behind a waiter");
  if (bid.waits) ballots_.stand_in_line(bid);
  if (bid.shared) {
    scheduler_.reached("contention: a reader yields to a writer in line");
    co_await exits_.await(bid, ahead, Pace::kSteady, kNever);
  } else if (co_await lines_.await_turn(bid, manner.defers_for)) {
    co_await let_the_overtaken_go(bid);
    manner.next = Next::kClaim;
  } else {
    scheduler_.reached("contention: stopped deferring");
    // A holder that this host saw long ago must not send the bid back into the line.
    co_await scout_.confirmed_holder(bid);
    manner.next = Next::kLookPastWaiters;
    manner.deferred_to = ahead;
    manner.defers_for = std::min(2 * manner.defers_for, kLongestDeference);
  }
}

// Two hosts can queue behind the same one. Later hosts then follow whichever wins, so the other
// has to race at every turn, and its polls may be just too late each time. It is soon the oldest.
Task<> Queues::let_the_overtaken_go(const Bid& bid) {
  if (!bid.oldest || bid.oldest->ticket + kOvertakenFor.count() >= bid.ticket) co_return;
  scheduler_.reached("contention: let an overtaken waiter go first");
  co_await exits_.await(bid, *bid.oldest, Pace::kQuick, scheduler_.now() + kHeadStart);
}

}  // namespace tenure
