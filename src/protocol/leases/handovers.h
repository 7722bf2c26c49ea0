#pragma once

#include <map>
#include <string>

#include "protocol/hosts/membership.h"
#include "protocol/leases/areas.h"
#include "protocol/leases/bid.h"

namespace tenure {

// What stays in this host's entries between bids: its open offers, and the offers that it took.
//
// A giver's entry stays until the receiver has won, so no third host can cut in. The receiver's
// entry stays until the giver's is gone, so a generation can be presented only once.
class Handovers {
 public:
  Handovers(Disks& disks, Roster& roster, Areas& areas, Membership& member);

  // Writes the bid's entry in that state. Returns false if there is no room.
  bool enter(const Bid& bid, EntryState state);
  // Leaves only what handovers still need of the lease's entry.
  void rest(const std::string& lease);

  void open_offer(const std::string& lease, Generation generation);
  void close_offer(const std::string& lease);
  // The generation that this host offers, or 0.
  Generation offer(const std::string& lease) const;
  // The highest generation whose offer this host is known to have taken, or 0.
  Generation taken(const std::string& lease) const;
  void note_taken(const Bid& bid);

  // Notified when an offer closes because another host has taken it.
  Signal& offer_closed() { return offer_closed_; }

 private:
  struct Debt {
    Generation taken = 0;
    // Those whose offers may be open, with the record in which each was first seen closed.
    std::map<HostId, std::optional<Stamp>> givers;
  };

  void rest_unless_bidding(const std::string& lease);
  Task<> close_taken_offers();
  Task<bool> is_taken(const std::string& lease, Generation generation);
  Task<> settle_debts();
  Task<> check_giver(const std::string& lease, HostId giver, const Reading& reading);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Membership& member_;
  Scheduler& scheduler_;
  std::map<std::string, Generation> offers_;
  std::map<std::string, Debt> debts_;
  Signal changed_{scheduler_};
  Signal offer_closed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
