#pragma once

#include <set>

#include "protocol/policy/ballot_pacer.h"
#include "protocol/policy/exits.h"

namespace tenure {

// Follows the line that is ahead of a writer in a queue, until its turn comes.
//
// A long wait must cost the disks little more than a short one, or an overload would feed itself.
// So a bid polls the waiter halfway up its line, the more seldom the further away that is, and
// halves the line when that one has left.
class Lines {
 public:
  Lines(Disks& disks, Roster& roster, const BallotPacer& pacer, Exits& exits);

  // Returns false if the line has stood still for `patience`, beyond what its turns would take.
  Task<bool> await_turn(Bid& bid, Duration patience);

 private:
  // Of a waiter's area.
  struct LastRead {
    Time time;
    Generation floor = 0;  // In its record then.
  };

  Task<bool> has_left(const Bid& bid, Outcome& waiter, LastRead& last, Duration turn);
  Task<bool> poll();

  Disks& disks_;
  Scheduler& scheduler_;
  Roster& roster_;
  const BallotPacer& pacer_;
  Exits& exits_;
  std::set<HostId> due_;
  uint64_t polls_made_ = 0;
  Time next_poll_ = kLongAgo;
  Batcher<bool> polls_;
};

}  // namespace tenure
