#pragma once

#include <map>

#include "protocol/core/ballots.h"
#include "protocol/policy/lines.h"
#include "protocol/policy/manner.h"
#include "protocol/policy/scout.h"

namespace tenure {

// The waiters for a lease that keeps changing hands form a queue, in the order in which they
// asked. One that later hosts keep overtaking gets a head start. Nothing here matters for
// safety.
class Queues {
 public:
  // A lease that has been held this long is not one that keeps changing hands.
  static constexpr Duration kLongTenure = 5s;

  Queues(Disks& disks, Roster& roster, Ballots& ballots, const BallotPacer& pacer,
         Membership& member, Scout& scout, Exits& exits)
      : scheduler_(disks.scheduler()),
        roster_(roster),
        ballots_(ballots),
        member_(member),
        scout_(scout),
        exits_(exits),
        lines_(disks, roster, pacer, exits) {}

  // Whether the bid should queue for the lease that `rival` holds or claims.
  bool is_hot(const Bid& bid, const Outcome& rival) const;
  // Whom a new bid should wait for in place of claiming, if it queues at all.
  Task<std::optional<Outcome>> first_look(Bid& bid);
  // The waiter to go behind, if the bid queues at all.
  Task<std::optional<Outcome>> waiter_ahead(Bid& bid);
  // Stands in line. Returns false at once if the bid is first, and true after a wait if it is not.
  Task<bool> join(Bid& bid, Manner& manner, const Outcome& rival);
  // `ahead` is the first of the bid's line.
  Task<> wait_behind(Bid& bid, Manner& manner, const Outcome& ahead);
  // The waiter has left the lease free for a whole deference, so it may be dead. No writer queues
  // behind that request again, though it still gets a head start.
  void pass(const Outcome& waiter) { idle_tickets_[waiter.host.id] = waiter.ticket; }

 private:
  bool is_idle(const Outcome& waiter) const;
  Task<std::optional<Outcome>> find_place(Bid& bid);
  Task<> let_the_overtaken_go(const Bid& bid);

  Scheduler& scheduler_;
  Roster& roster_;
  Ballots& ballots_;
  Membership& member_;
  Scout& scout_;
  Exits& exits_;
  Lines lines_;
  std::map<HostId, Generation> idle_tickets_;
  Time met_rivals_at_ = kLongAgo;
};

}  // namespace tenure
