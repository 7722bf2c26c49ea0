#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "protocol/core/areas.h"
#include "protocol/core/bid.h"
#include "protocol/core/membership.h"
#include "protocol/core/stray_writes.h"

namespace tenure {

// What stays in this host's entries between bids: its open offers, the offers that it took,
// and the stray writes of its holders.
//
// An offer keeps out everybody but a presenter, until its giver closes it. The receiver's entry
// says what it took until then, so a generation can be presented only once.
class Handovers {
 public:
  // Told of an offer of this host's that another host has taken.
  using OnTaken = std::function<void(const std::string& lease, Generation)>;

  struct Offer {
    Generation generation = 0;
    uint32_t user = 0;
    DiskSet drained;  // These two are as in Entry.
    Generation date = 0;
    Time made = kLongAgo;
    uint32_t pid = 0;
    bool clean = false;  // As in Entry. A restart forgets it, which costs only a drain.
    Tie tie = 0;
  };

  Handovers(Disks& disks, Roster& roster, Areas& areas, Membership& member,
            const StrayWrites& strays, OnTaken on_taken);

  // Writes the bid's entry for that stage. Returns false if there is no room, or if a place in a
  // queue would hide stray writes.
  bool enter(const Bid& bid, Bid::Stage stage);
  // Leaves only what handovers and stray writes still need of the lease's entry.
  void rest(const std::string& lease);

  // Call it before `rest` abandons the lease's entry.
  Task<> warn_readers(const std::string& lease);

  void open_offer(const std::string& lease, Offer offer);
  // No bid for the lease may run meanwhile.
  Task<> close_offer(const std::string& lease);
  // Its generation is 0 if this host has no offer open.
  Offer offer(const std::string& lease) const;

  // For a presenter of this host's own share: what keeps it out, unless that is on offer to it.
  std::optional<Outcome> check_own_share(const Bid& bid) const;

  // The highest generation that this host took from an offer that may still be open, or 0.
  Generation taken(const std::string& lease) const;
  // Marks a claim that has won as held, and uses up the offer that it takes. Call it in the same
  // step as the grant, so that neither a cancellation nor a crash can come between.
  void grant(const Bid& bid);

 private:
  using Generations = std::map<std::string, Generation>;

  void note(const std::string& lease);
  void resume();
  void add_image_disks(const Bid& reader);

  Task<> watch_offers();
  Task<> look_at_offer(std::string lease, Generation generation);
  Task<bool> is_taken(const std::string& lease, Generation generation);

  Task<> settle_debts();
  Task<std::vector<HostId>> givers_of(const std::string& lease);
  Task<bool> may_offer(HostId giver, const std::string& lease, Generation up_to);
  void forget_debt(const std::string& lease);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Membership& member_;
  const StrayWrites& strays_;
  Scheduler& scheduler_;
  OnTaken on_taken_;
  std::map<std::string, Offer> offers_;
  Generations debts_;                    // See taken().
  std::map<std::string, Sight> givers_;  // As seen by the ballot that ran up each debt.
  Signal changed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
