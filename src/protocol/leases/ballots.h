#pragma once

#include "base/batcher.h"
#include "protocol/hosts/membership.h"
#include "protocol/leases/areas.h"
#include "protocol/leases/bid.h"

namespace tenure {

// Decides who holds a lease. All of promises 1, 2 and 5 that concerns rivals is here.
//
// A host writes its claim to a majority, and then reads everybody's records from a majority. Of two
// claimants, the one whose write finished later sees the other. A claimant wins only when no live
// host that it saw is left. It never adopts a rival's value: it yields to a live rival, and ignores
// a fenced one.
class Ballots {
 public:
  Ballots(Disks& disks, Roster& roster, Areas& areas, Membership& member);

  // Carries the bid as far as it can go now. Its claim stays open after kUndrained, and after a
  // kContended in which it has priority.
  Task<Outcome> attempt(Bid& bid);
  // Gives up the lease, or the claim to it. Returns once other hosts can see that.
  Task<> close(const std::string& lease);

  // What the live host's entry for the lease means for the bid, if anything.
  Task<std::optional<Outcome>> examine(Bid& bid, HostId id);
  // Holders first, and then claimants by priority.
  void sort_suspects(const Bid& bid, std::vector<HostId>& ids) const;
  // The other hosts whose filters say that they may hold or claim the lease.
  std::vector<HostId> suspects_of(const Bid& bid) const;

 private:
  Task<Time> write_then_read();
  Task<Time> read_again(const std::vector<HostId>& ids);
  bool is_suspect(const Bid& bid, HostId id) const;
  Task<std::optional<Outcome>> clear_suspects(Bid& bid, Time read_at);
  void withdraw(Bid& bid);
  Task<> win(Bid& bid);
  Outcome await_drain(const Bid& bid);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Membership& member_;
  Scheduler& scheduler_;
  Mirror::Version claims_written_by_ = 0;
  Batcher<Time> rounds_;
};

}  // namespace tenure
