#pragma once

#include "protocol/core/areas.h"
#include "protocol/core/bid.h"
#include "protocol/policy/poller.h"

namespace tenure {

// Waits for another host to get out of a bid's way.
class Exits {
 public:
  Exits(Scheduler& scheduler, Roster& roster, Areas& areas, Poller& poller)
      : scheduler_(scheduler), roster_(roster), areas_(areas), poller_(poller) {}

  // Returns true once the other host is dead, or no longer stands in the way as it did.
  Task<bool> await(const Bid& bid, Outcome other, Poller::Pace pace, Time deadline);
  // Whether the record that the roster holds now shows that. Notes in `other` that it was seen.
  Task<bool> has_left(const Bid& bid, Outcome& other);
  // False if its filter shows it, which needs no read.
  bool may_stand(const Bid& bid, const Outcome& other) const;

 private:
  Task<> trust_the_filter(const Bid& bid, const Outcome& other, const Poller::Watch& watch,
                          Time read, Time deadline);

  Scheduler& scheduler_;
  Roster& roster_;
  Areas& areas_;
  Poller& poller_;
  int64_t among_many_ = 0;  // The waits at that pace.
};

}  // namespace tenure
