#pragma once

#include <map>
#include <vector>

#include "protocol/core/bid.h"
#include "protocol/roster/roster.h"

namespace tenure {

// The dead hosts whose last grants one silent rollback may be hiding. model/hidden_holders.pml has
// the rule.
//
//     H, on disks A and B                      B                  R, on disks B and C
//     is granted a lease, and writes to A
//     dies, with that write in A's queue       goes back
//                                                                 finds no claim of H's
//
// A *doubt* is one fact, on the board: the host's verdict does not say that its judge saw its last
// record. So it outlasts votes, restarts and the ID's next holder, and a host that boots a week
// later has it too. Nothing says which leases that host had, or on which disks. So every grant
// waits until its own image disks have drained for it, and no offer from before its verdict is
// taken.
//
// A ballot that heard enough disks to share two with any majority needs no such wait, unless the
// ID's next holder has written over the record.
std::vector<HostId> hosts_in_doubt(const Disks& disks, const Roster& roster, DiskSet heard);
// The disks on which a write of such a host may yet land.
DiskSet undrained_in_doubt(const Disks& disks, const Roster& roster, HostId id);

// What those hosts demand of a bid.
class Doubts {
 public:
  Doubts(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // Call it after a round. A doubt may only come from a notice or a record that this host has not
  // read lately.
  Task<> read_up(const Bid& bid);
  // Starts the drain checks that the bid needs, and returns those disks.
  DiskSet drain(const Bid& bid);
  // The same as a refusal, unless all of them are among those that it `awaits` in another way.
  std::optional<Outcome> undrained(const Bid& bid, DiskSet awaits = {});
  // For a presenter that has found its offer.
  bool may_have_taken_the_offer(const Bid& bid) const;

 private:
  std::vector<HostId> hidden_from(const Bid& bid) const {
    return hosts_in_doubt(disks_, roster_, bid.sight.heard);
  }
  DiskSet owed(const Bid& bid, HostId id) const;
  bool may_have_taken(const Bid& bid, HostId id) const;
  Time last_undrained_verdict(const Bid& bid) const;

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::map<HostId, Time> read_at_;
};

}  // namespace tenure
