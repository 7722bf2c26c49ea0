#pragma once

#include "rival/ballots.h"

namespace tenure::rival {

// Decides when to try again. A dead host's waiters take turns by rank, but there is no queue.
class Courtesy {
 public:
  struct Manner {
    std::optional<Time> contended_since;
  };

  Courtesy(Disks& disks, Roster& roster, Areas& areas, Ballots& ballots, Entries& entries,
           Membership& member);

  // Each acceptor looks for itself.
  static Task<std::optional<Outcome>> look(Bid&, const Manner&) { co_return std::nullopt; }
  Task<> back_off(Bid& bid, Manner& manner, const Outcome& outcome);

 private:
  Task<> await_holder(const Bid& bid, Vote held, size_t place);
  Task<> take_turn(const Bid& bid);

  Roster& roster_;
  Entries& entries_;
  Membership& member_;
  Scheduler& scheduler_;
  // Each waiter holds a copy, so that a cancelled one is counted out too.
  std::shared_ptr<bool> waiters_ = std::make_shared<bool>();
  Time next_paced_ = kLongAgo;
};

}  // namespace tenure::rival
