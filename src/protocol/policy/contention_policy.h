#pragma once

#include "protocol/core/ballots.h"
#include "protocol/policy/front.h"
#include "protocol/policy/poller.h"
#include "protocol/policy/queues.h"

namespace tenure {

// Decides when a bid should ballot, so that crowds stay cheap and nobody starves. Nothing here
// matters for safety.
//
// - A claim is not written for a lease that is known to be taken.
// - A dead host's waiters take turns by rank, which also spreads its leases over the cluster.
// - The waiters for a lease that keeps changing hands join its queue.
// - A writer that meets a reader stands in line at once, and later readers wait behind it.
// - While one host waits for a slow drain, the others that would wait for it too do not claim.
class ContentionPolicy {
 public:
  ContentionPolicy(Disks& disks, Roster& roster, Areas& areas, Ballots& ballots, BallotPacer& pacer,
                   Membership& member);

  // Looks for a reason not to claim now.
  Task<std::optional<Outcome>> look(Bid& bid, const Manner& manner);
  // The holder, if this host knows of one and a fresh read confirms it. `likely` may be 0.
  Task<std::optional<Outcome>> confirmed_holder(Bid& bid, HostId likely);
  // Whether a refusal must check what the bid has found. It may be from before the request.
  bool may_be_outdated(const Bid& bid, const Manner& manner, const Outcome& rival) const;
  // Returns when another attempt might go better.
  Task<> back_off(Bid& bid, Manner& manner, const Outcome& outcome);
  // Returns true when what a kUndrained or a kAbandoned waited for may have ended.
  Task<bool> await_news_of_drain(const Bid& bid, Outcome drain);

  Poller& poller() { return poller_; }

 private:
  Task<std::optional<Outcome>> first_look(Bid& bid, const Manner& manner);
  Task<std::optional<Outcome>> confirm_in_turn(Bid& bid, HostId holder, Time wait_ends);
  Task<std::optional<Outcome>> look_again(Bid& bid, const Manner& manner);

  Task<std::optional<Outcome>> look_at_front(Bid& bid, const Manner& manner);
  Task<std::optional<Outcome>> known_obstacle(Bid& bid);

  Task<bool> in_crowd();
  bool is_a_fleet() const;
  Duration turn_within(Duration most) const;

  Task<> await_offer_of_share(const Bid& bid, const Outcome& giver);
  Task<> await_drain(Bid& bid, Manner& manner, const Outcome& undrained);
  Task<> await_own_check(const Bid& bid, const Outcome& undrained);
  Task<> await_rival(Bid& bid, Manner& manner, const Outcome& rival);
  Task<bool> has_more_readers(const Bid& bid);
  Task<> take_turn(const Bid& bid, Manner& manner, Duration last);

  Disks& disks_;
  Roster& roster_;
  Ballots& ballots_;
  Membership& member_;
  Scheduler& scheduler_;
  RightOfWay& way_;
  Scout scout_;
  Front front_;
  Poller poller_;
  Exits exits_;
  Queues queues_;
  Time asks_at_ = kLongAgo;
  Signal asked_{scheduler_};
  size_t company_ = 0;
  Batcher<size_t> company_counts_;
};

}  // namespace tenure
