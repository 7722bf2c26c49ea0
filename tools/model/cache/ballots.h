#pragma once

#include "model/cache/finder.h"

namespace tenure::model::cache {

// What core/ballots.cc, rivals.cc, offer_check.cc and handovers.cc do with their suspects. It reads
// no other host's record.
class Ballots {
 public:
  Ballots(Self& self, Ledger& ledger, Trust& trust, Finder& finder)
      : self_(self), ledger_(ledger), trust_(trust), finder_(finder) {}

  // One round, for names that this host does not have. Returns those that were granted.
  Task<std::vector<Grant>> attempt(std::vector<Grant> wanted);
  // Forgets what this ID took, unless that offer may still be open.
  Task<> settle_debt(int name);

 private:
  struct Suspect {
    int id;
    Record record;
    bool dead;  // As was known before the read.
  };
  struct Bid {
    Grant grant;
    Generation debt = 0;  // From before the claim.
    Generation must_exceed = 0;
    Time drained = kLongAgo;
    std::optional<int> giver;
  };

  Task<Suspect> read(int id);
  Task<std::vector<Suspect>> read(Ids ids);
  bool passes(Bid& bid, const Suspect& suspect) const;
  Task<bool> is_still_on_offer(Bid& bid);
  Task<> win(Bid& bid);

  Self& self_;
  World& world_ = self_.world;
  Ledger& ledger_;
  Trust& trust_;
  Finder& finder_;
};

}  // namespace tenure::model::cache
