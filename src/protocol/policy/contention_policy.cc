#include "protocol/policy/contention_policy.h"

#include <algorithm>
#include <cmath>

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Next = Manner::Next;
using Pace = Poller::Pace;
using Stage = Bid::Stage;

// More bids than this at one moment are a crowd. Their claims would fill this host's filter, and
// many other hosts are likely to want the same leases.
constexpr size_t kCrowd = 8;
// Turns fit inside the drain check that a takeover waits for anyway.
constexpr Duration kLastTakeoverTurn = 1600ms;
constexpr Duration kLastReleaseTurn = 300ms;
constexpr int kTurnsInLatencies = 4;
constexpr Duration kTurnToAsk = 2ms;
constexpr Duration kTimeToGather = 1ms;
// By then a winner has had its drain, and has granted.
constexpr Duration kTimeToGrant = 5s;
// The second in rank comes after 460 ms at the soonest.
constexpr Duration kLastWinnersTurn = 300ms;

// Two hosts may share with one generation, so the one that a presenter watches may be the wrong
// one.
constexpr Duration kSeekShareAgainAfter = 1s;
constexpr Duration kLookAtOwnShareEvery = 20ms;
// A record that could not be read may come to light.
constexpr Duration kRecheckHiddenAfter = 1s;

// The winner of a takeover is likely to keep its lease, and so is the old holder of a whole batch.
// If it is one of the front, then many raced.
Pace pace_behind(const Bid& bid, const Outcome& rival, const Manner& manner) {
  const bool keeps_a_batch = !bid.queues && rival.kind == Kind::kHeld &&
                             rival.host.generation + Queues::kLongTenure.count() < bid.ticket;
  if (!manner.rank.is_outranked())
    return manner.takes_over || keeps_a_batch ? Pace::kLeisurely : Pace::kQuick;
  return std::ranges::count(manner.rank.front, rival.host.id) > 0 ? Pace::kAmongMany : Pace::kSlow;
}

}  // namespace

ContentionPolicy::ContentionPolicy(Disks& disks, Roster& roster, Areas& areas, Ballots& ballots,
                                   BallotPacer& pacer, Membership& member)
    : disks_(disks),
      roster_(roster),
      ballots_(ballots),
      member_(member),
      scheduler_(disks.scheduler()),
      way_(pacer.right_of_way()),
      scout_(disks, roster, areas, ballots.rivals(), pacer.voting()),
      front_(disks, roster, ballots.rivals(), scout_),
      poller_(disks, roster),
      exits_(scheduler_, roster, areas, poller_),
      queues_(disks, roster, ballots, pacer, member, scout_, exits_),
      company_counts_(scheduler_,
                      [this]() -> Task<size_t> { co_return std::exchange(company_, 0); }) {}

Task<std::optional<Outcome>> ContentionPolicy::look(Bid& bid, const Manner& manner) {
  // A handover is expected, and its guest is paused until it ends.
  if (bid.presents != 0 || bid.overtakes || bid.stage == Stage::kClaiming ||
      bid.stage == Stage::kWon)
    co_return std::nullopt;
  if (!manner.takes_over) co_await way_.await_turn();
  if (manner.next == Next::kLookAtFront) co_return co_await look_at_front(bid, manner);
  if (manner.next == Next::kFirstLook) co_return co_await first_look(bid, manner);
  if (manner.next != Next::kClaim) co_return co_await look_again(bid, manner);
  co_return std::nullopt;
}

Task<std::optional<Outcome>> ContentionPolicy::confirmed_holder(Bid& bid, HostId likely) {
  if (likely != 0) {
    if (auto holder = co_await scout_.confirm(bid, likely)) co_return holder;
  }
  co_return co_await scout_.confirmed_holder(bid);
}

bool ContentionPolicy::may_be_outdated(const Bid& bid, const Manner& manner,
                                       const Outcome& rival) const {
  // A waiter does not follow a winner's entry, and an outranked one seldom polls a claimant.
  if (bid.waits && rival.phase == Phase::kTaking) return true;
  if (rival.kind == Kind::kContended) return manner.rank.is_outranked();
  if (!rival.names_a_holder() || rival.host.id == bid.confirmed) return false;
  // It has won a takeover that the bid waited for. A storm's losers must not all check each winner.
  if (manner.takes_over && rival.host.generation > bid.ticket + Queues::kLongTenure.count() &&
      scheduler_.defends("losers-check-no-winner"))
    return false;
  if (!disks_.layout().has_cache()) return !bid.has_read_table;
  return !bid.sight.is_proof() || !bid.sight.includes(rival.host.id);
}

// A refusal at first sight goes straight to the caller, so it must rest on a fresh majority read.
Task<std::optional<Outcome>> ContentionPolicy::first_look(Bid& bid, const Manner& manner) {
  const bool crowd = co_await in_crowd();
  bid.queues = bid.waits && !crowd;
  Scout::Sample sample{.is_in_use = false};
  if (crowd) sample = co_await scout_.sample(bid);
  if (auto holder = co_await confirm_in_turn(bid, sample.holder, manner.wait_ends))
    co_return holder;
  if (auto holder = co_await scout_.confirmed_holder(bid)) co_return holder;
  // If only a few are left, their ballots cost less than the table.
  if (sample.is_in_use && co_await in_crowd()) {
    co_await scout_.glance(bid);
    co_await ballots_.rivals().sift(bid);
    if (auto holder = co_await scout_.confirmed_holder(bid)) co_return holder;
  }
  if (bid.waits) {
    if (auto undrained = co_await ballots_.foresee_drain(bid)) co_return undrained;
  }
  co_return co_await queues_.first_look(bid);
}

// For the host that seems to have most of the bid's batch, by a fresh read of its filter, or for 0.
//
// Every host may ask for a dead one's leases in the same moment, half a minute before any can have
// them. So each waits on that filter until its turn comes to make sure. A holder that may soon have
// its verdict leaves no time for that.
Task<std::optional<Outcome>> ContentionPolicy::confirm_in_turn(Bid& bid, HostId holder,
                                                               Time wait_ends) {
  const auto seems_to_hold = [&] {
    return holder != 0 && roster_.in_use(holder) &&
           roster_.filters().matches(holder, bid.as(EntryState::kHeld));
  };
  if (seems_to_hold() && bid.waits && is_a_fleet() && scheduler_.defends("racers-ask-by-turns")) {
    const Time now = scheduler_.now();
    const Duration spare = roster_.span(holder).fence / 2 - roster_.silence(holder, now);
    const Duration most = std::min({roster_.size() * kTurnToAsk, spare / 2, (wait_ends - now) / 4});
    if (asks_at_ < now || asks_at_ > now + most) asks_at_ = now + turn_within(most);
    const Poller::Watch watch(poller_, holder, Pace::kLeisurely);
    for (const Time turn = asks_at_; scheduler_.now() < turn && seems_to_hold();)
      co_await watch.await_news(roster_.record(holder).stamp, turn);
    // Each bid has its own timer, and only those that go on together share their reads.
    co_await asked_.wait(scheduler_.now() + kTimeToGather);
    asked_.notify();
  }
  if (!seems_to_hold()) co_return std::nullopt;
  co_return co_await scout_.confirm(bid, holder);
}

bool ContentionPolicy::is_a_fleet() const {
  return roster_.live_ids().size() >= Front::kLeastFleet;
}

// This host's turn, among all that spread the same work over so long.
Duration ContentionPolicy::turn_within(Duration most) const {
  return std::max(most, 0us) * static_cast<int64_t>(scramble(member_.id()) % 1024) / 1024;
}

Task<std::optional<Outcome>> ContentionPolicy::look_at_front(Bid& bid, const Manner& manner) {
  if (auto winner = co_await front_.winner(bid, manner.rank)) co_return winner;
  const RightOfWay::Takeover takeover(way_);
  co_return co_await known_obstacle(bid);
}

Task<std::optional<Outcome>> ContentionPolicy::known_obstacle(Bid& bid) {
  if (auto rival = co_await scout_.known_rival(bid)) co_return rival;
  co_return co_await ballots_.foresee_drain(bid);
}

Task<std::optional<Outcome>> ContentionPolicy::look_again(Bid& bid, const Manner& manner) {
  if (auto obstacle = co_await known_obstacle(bid)) co_return obstacle;
  std::optional<RightOfWay::Takeover> takeover;
  if (manner.takes_over) takeover.emplace(way_);
  co_await scout_.glance(bid);
  if (auto obstacle = co_await known_obstacle(bid)) co_return obstacle;
  if (manner.next != Next::kLookPastWaiters) co_return co_await queues_.waiter_ahead(bid);
  queues_.pass(manner.deferred_to);
  co_return std::nullopt;
}

// Whether many bids have come this far at the same moment.
Task<bool> ContentionPolicy::in_crowd() {
  ++company_;
  co_return co_await company_counts_.next() > kCrowd;
}

Task<> ContentionPolicy::back_off(Bid& bid, Manner& manner, const Outcome& outcome) {
  manner.next = Next::kLook;
  // Readers keep coming until they see a writer in line.
  if (outcome.host.shared && !outcome.awaits_drain() && bid.waits && bid.presents == 0) {
    bid.queues = true;
    ballots_.stand_in_line(bid);
  }
  if (outcome.kind == Kind::kAbandoned && bid.presents == 0) ballots_.leave_line(bid);
  if (outcome.kind == Kind::kUndrained && outcome.host.id == 0 && bid.presents != 0) {
    co_await scheduler_.sleep(1s);
  } else if (outcome.kind == Kind::kUndrained) {
    co_await await_drain(bid, manner, outcome);
  } else if (bid.presents != 0 && bid.shared) {
    co_await await_offer_of_share(bid, outcome);
  } else if (bid.presents != 0 || bid.stage == Stage::kClaiming || outcome.ticket == 0) {
    co_await exits_.await(bid, outcome, Pace::kQuick, kNever);
  } else if (outcome.kind == Kind::kQueued) {
    co_await queues_.wait_behind(bid, manner, outcome);
  } else {
    co_await await_rival(bid, manner, outcome);
  }
}

Task<> ContentionPolicy::await_offer_of_share(const Bid& bid, const Outcome& giver) {
  const Time end = scheduler_.now() + kSeekShareAgainAfter;
  if (giver.host.id != member_.id()) {
    co_await exits_.await(bid, giver, Pace::kQuick, end);
    co_return;
  }
  const auto is_as_it_was = [&] {
    const Entry* const entry = member_.ledger().find(bid.lease);
    return entry != nullptr && entry->state == EntryState::kSharing;
  };
  do {
    co_await scheduler_.sleep(kLookAtOwnShareEvery);
  } while (is_as_it_was() && scheduler_.now() < end);
}

Task<bool> ContentionPolicy::await_news_of_drain(const Bid& bid, Outcome drain) {
  const HostId id = drain.host.id;
  if (!drain.awaits_drain()) {
    co_await await_offer_of_share(bid, drain);
  } else if (drain.kind == Kind::kAbandoned) {
    co_await exits_.await(bid, drain, Pace::kQuick, kNever);
  } else if (id == 0 && drain.checks_since) {
    co_await disks_.changed().until([&] { return ballots_.duties().still_undrained(drain).none(); },
                                    scheduler_.now() + kRecheckHiddenAfter);
  } else if (id == 0) {
    const auto some_have = [&] {
      return roster_.drain_for_the_unknown(bid.key, drain.undrained) != drain.undrained;
    };
    co_await disks_.changed().until(some_have, scheduler_.now() + kRecheckHiddenAfter);
  } else if (drain.checks_since) {
    co_await await_own_check(bid, drain);
  } else {
    co_await Poller::Watch(poller_, id, Pace::kQuick).await_drain(drain.undrained);
    if (bid.writers.size() > 1) co_await scout_.glance_at_board();
  }
  co_return true;
}

Task<> ContentionPolicy::await_drain(Bid& bid, Manner& manner, const Outcome& undrained) {
  co_await with_deadline(scheduler_, bid.stage == Stage::kWon ? bid.keeps_claim_until : kNever,
                         await_news_of_drain(bid, undrained));
  if (bid.presents != 0 || bid.stage == Stage::kWon) co_return;
  // The host that had won goes first.
  manner = {.next = Next::kClaim, .takes_over = true};
  if (bid.stage == Stage::kAwaitingDrain) co_return;
  co_await take_turn(bid, manner, kLastTakeoverTurn);
}

// The host whose holder has ended may get there first, or die.
Task<> ContentionPolicy::await_own_check(const Bid& bid, const Outcome& undrained) {
  bool entry_changed = false;
  const auto watch_entry = [&]() -> Task<> {
    entry_changed = co_await exits_.await(bid, undrained, Pace::kSlow, kNever);
    disks_.changed().notify();
  };
  Tasks watching;
  if (bid.stage != Stage::kWon) watching.spawn(watch_entry());
  co_await disks_.changed().until(
      [&] { return entry_changed || ballots_.duties().still_undrained(undrained).none(); });
}

Task<> ContentionPolicy::await_rival(Bid& bid, Manner& manner, const Outcome& rival) {
  const bool hot = queues_.is_hot(bid, rival);
  if (hot && co_await queues_.join(bid, manner, rival)) co_return;
  if (bid.waits && rival.kind == Kind::kHeld && front_.should_stand_in_line(bid, member_.id()))
    ballots_.stand_in_line(bid);
  const Time began = scheduler_.now();
  // A refusal would have to ask whether it did grant, and a storm's losers all give up together.
  const bool looks_again = manner.takes_over && rival.phase == Phase::kTaking && is_a_fleet();
  const Time until = looks_again ? began + kTimeToGrant + turn_within(kTimeToGrant) : kNever;
  if (!co_await exits_.await(bid, rival, pace_behind(bid, rival, manner), until)) co_return;
  const bool died = roster_.retired(rival.host.id, rival.host.epoch);
  if (rival.kind == Kind::kContended && !died) co_return;
  if (died && rival.host.shared && co_await has_more_readers(bid)) co_return;

  const bool crowd = co_await in_crowd();
  manner = {.next = Next::kLook, .takes_over = died};
  if (died) {
    scheduler_.reached("contention: takes its turn after a death");
    bid.queues = false;
    co_await poller_.await_other_verdicts();
    if (crowd && co_await front_.await_lone_batch(bid, member_.id())) {
      manner.next = Next::kClaim;
      co_return;
    }
    co_await take_turn(bid, manner, kLastTakeoverTurn);
  } else if (crowd && !hot) {
    co_await take_turn(bid, manner, kLastReleaseTurn);
  } else if (hot && scheduler_.now() - began < Queues::kLongTenure) {
    manner.next = Next::kClaim;
  }
  // A bid that came in a crowd queues once it has seen the lease change hands.
  if (!died && !crowd) bid.queues = bid.waits;
}

// Readers die together in a power cut, and must not cost a turn each. So many posts then overwrite
// each other on the board that this host had better drain for itself.
Task<bool> ContentionPolicy::has_more_readers(const Bid& bid) {
  co_await scout_.glance_at_board();
  disks_.drain_since(scheduler_.now(), bid.image_disks);
  co_return !ballots_.rivals().showing(bid, {EntryState::kSharing}).empty();
}

// The delay grows with the logarithm of the rank, so the first waiter has a clear lead whether a
// few of the hosts are waiting or all of them. Later turns fall together, and share a glance.
Task<> ContentionPolicy::take_turn(const Bid& bid, Manner& manner, Duration last) {
  // A ballot waits for a slow minority, and a drain check elsewhere does not.
  for (const size_t place : places_in(disks_.laggards())) last -= 2 * disks_[place].latency();
  // Ballots take longer on slow disks, and so does the drain check.
  last = std::max({last, kLastReleaseTurn, kTurnsInLatencies * disks_.latency()});
  const std::vector<HostId>& live = poller_.renewing_ids();
  manner.rank = rank_of(bid.key, member_.id(), live);
  const size_t rank = manner.rank.ahead;
  const auto step = [](uint64_t place) { return static_cast<int64_t>(std::bit_width(place)); };
  const int64_t steps = step(std::max<size_t>(live.size(), 64));
  if (manner.takes_over) manner.next = Next::kLookAtFront;
  if (rank == 0) manner.next = Next::kClaim;
  // The first steps are the longest, because those who come later should find the lease taken.
  const double share = std::sqrt(static_cast<double>(step(rank)) / static_cast<double>(steps));
  // The winners' ballots would all come within one poll of the board, and have a drain to spare.
  const bool staggers = rank == 0 && manner.takes_over && bid.image_disks.any() && is_a_fleet() &&
                        disks_.slow().none();
  co_await scheduler_.sleep(staggers ? turn_within(kLastWinnersTurn)
                                     : std::chrono::duration_cast<Duration>(last * share));
}

}  // namespace tenure
