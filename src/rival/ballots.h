#pragma once

#include "protocol/leases/bid.h"
#include "rival/entries.h"

namespace tenure::rival {

// A host wins once a majority of acceptors has taken its entry. Each refuses while a live host has
// an entry for the lease, or if the generation is not above all in the bucket. So every ballot is a
// fast one, and a loser frees its slots and tries again.
class Ballots {
 public:
  Ballots(Disks& disks, Roster& roster, Areas& areas, Entries& entries, Membership& member);

  Task<Outcome> attempt(Bid& bid);
  // The refusal that made this attempt fail, and its disk.
  static std::optional<std::pair<Vote, size_t>> refusal(const Round& round);

 private:
  Task<> poll(std::shared_ptr<Round> round);
  std::vector<size_t> order(const std::string& lease) const;
  bool has_majority(const Round& round, Vote::Kind kind) const;
  Outcome explain(const Round& round) const;
  Outcome await_drain(const Bid& bid, const Round& round) const;

  Disks& disks_;
  Roster& roster_;
  Entries& entries_;
  Membership& member_;
};

}  // namespace tenure::rival
