#pragma once

#include "base/batcher.h"
#include "protocol/leases/handovers.h"

namespace tenure {

// Decides who holds a lease. All of promises 1, 2 and 5 that concerns rivals is here.
//
// A host writes its claim to a majority, and then reads everybody's records from a majority. Of two
// claimants, the one whose write finished later sees the other. A claimant wins only when no live
// host that it saw is left. It never adopts a rival's value: it yields to a live rival, and ignores
// a fenced one.
class Ballots {
 public:
  Ballots(Disks& disks, Roster& roster, Areas& areas, Handovers& handovers, Membership& member);

  // Carries the bid as far as it can go now. Its claim stays open after kUndrained, and after a
  // kContended in which it asked first. Handovers::rest ends it.
  Task<Outcome> attempt(Bid& bid);

  // Shows other hosts that the bid waits, if there is room to.
  void stand_in_line(Bid& bid);

  // What the live host's entry for the lease means for the bid, if anything.
  Task<std::optional<Outcome>> examine(Bid& bid, HostId id);
  // The hosts whose filters say that they may hold or claim the lease, or have taken an offer of
  // it. Likely holders come first.
  std::vector<HostId> suspects_of(const Bid& bid) const;

 private:
  Task<Time> write_then_read();

  bool is_suspect(const Bid& bid, HostId id) const;
  void sort_suspects(const Bid& bid, std::vector<HostId>& ids) const;
  bool outlasts(const Bid& bid, const Outcome& rival) const;
  void read_ahead(std::span<const HostId> ids, size_t seen);
  Task<std::optional<Outcome>> clear_suspects(Bid& bid);
  Task<std::optional<Outcome>> clear(Bid& bid, HostId id);
  Task<> account_for_dead(Bid& bid, HostId id);
  bool may_have_taken(const Bid& bid, HostId id) const;
  Task<std::optional<Outcome>> check_offer(Bid& bid);
  bool may_be_dead(const Bid& bid, HostId giver) const;
  void withdraw(Bid& bid);
  Task<> win(Bid& bid);
  Outcome await_drain(const Bid& bid);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Handovers& handovers_;
  Membership& member_;
  Scheduler& scheduler_;
  Mirror::Version claims_written_by_ = 0;
  Batcher<Time> rounds_;
};

}  // namespace tenure
