#pragma once

#include <optional>

#include "base/task.h"
#include "protocol/core/announcer.h"
#include "protocol/core/bid.h"

namespace tenure {

// The choices that a ballot leaves open: when to go, how urgently, and who gives way. Whatever the
// answers are, a ballot may take longer or lose, but it cannot win wrongly.
class BallotPolicy {
 public:
  virtual ~BallotPolicy() = default;

  // Returns when it is worth writing a claim.
  virtual Task<> await_turn_to_claim(const Bid& bid) = 0;
  // Whether a bid that withdraws may show other hosts that it waits.
  virtual bool may_stand_in_line() const = 0;

  // Each of these runs the step, and returns its result.
  virtual Task<Sight> run_first_round(Bid& bid, Task<Sight> round) = 0;
  virtual Task<Sights> run_roll_call(Task<Sights> call_and_read) = 0;
  virtual Task<Sights> run_read(Task<Sights> read) = 0;

  // For a cluster with a cache. Each round then tells of its Search::crowd.
  virtual Announcer::Way way_to_announce(size_t rows) const = 0;
  virtual void note_crowd(double crowd) = 0;

  // Whether pages are read while the claim is written, though some may prove needless or old.
  virtual bool reads_pages_early() const = 0;
  // Whether another round is quicker than waiting for each suspect in turn.
  virtual bool reads_table_again(const Bid& bid) const = 0;
  // Whether the bid keeps its claim open, and waits for this rival to withdraw.
  virtual bool outlasts(const Bid& bid, const Outcome& rival) const = 0;
  // Whether a bid that must yield to the rival first reads it again, with its claim still standing.
  virtual bool looks_again_at(const Bid& bid, const Outcome& rival) const = 0;
  // Whether a bid that has won keeps its claim open while it waits for that drain.
  virtual bool keeps_claim_for(Bid& bid, const Outcome& undrained) const = 0;
};

}  // namespace tenure
