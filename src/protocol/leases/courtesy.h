#pragma once

#include "protocol/hosts/vigil.h"
#include "protocol/leases/ballots.h"

namespace tenure {

// Decides when a bid should ballot, so that crowds stay cheap and nobody starves. Nothing here
// matters for safety.
//
// - A claim is not written for a lease that is known to be taken.
// - A dead host's waiters take turns by rank, which also spreads its leases over the cluster.
// - The waiters for a lease that keeps changing hands form a queue, in which each watches only the
//   host ahead of it.
class Courtesy {
 public:
  // How a bid has fared so far.
  struct Manner {
    enum class Next { kFirst, kLook, kLookInCrowd, kClaim };

    Next next = Next::kFirst;
    int passed_over = 0;  // Releases that another host was quicker to use.
    Duration defers_for = 2s;
  };

  Courtesy(Disks& disks, Roster& roster, Areas& areas, Ballots& ballots, Handovers& handovers,
           Membership& member);

  // Looks for a reason not to claim now.
  Task<std::optional<Outcome>> look(Bid& bid, const Manner& manner);
  // Returns when another attempt might go better.
  Task<> back_off(Bid& bid, Manner& manner, const Outcome& outcome);

 private:
  Task<std::optional<Outcome>> first_look(Bid& bid);
  Task<std::optional<Outcome>> known_rival(Bid& bid, bool paced);
  bool stands_alone(const Bid& bid, const Outcome& rival) const;
  Task<std::optional<Outcome>> waiter_ahead(const Bid& bid);
  Task<size_t> count_company();
  Task<> pace();

  Task<> await_holder(Bid& bid, Manner& manner, const Outcome& holder);
  Task<> queue_behind(Bid& bid, Manner& manner, const Outcome& ahead);
  bool enqueue(Bid& bid);
  Task<bool> await_exit(const Bid& bid, Outcome other, const Manner& manner, Time deadline);
  Duration turn(const Bid& bid, Duration last) const;

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Ballots& ballots_;
  Handovers& handovers_;
  Membership& member_;
  Scheduler& scheduler_;
  Vigil vigil_;
  Batcher<bool> glances_;
  size_t company_ = 0;
  Batcher<size_t> company_counts_;
  Time next_paced_read_ = kLongAgo;
};

}  // namespace tenure
