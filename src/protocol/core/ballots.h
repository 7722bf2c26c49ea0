#pragma once

#include "base/batcher.h"
#include "protocol/core/offer_check.h"
#include "protocol/policy/can_vote.h"
#include "protocol/policy/right_of_way.h"

namespace tenure {

// Decides who holds a lease. All of promises 1, 2 and 5 that concerns rivals is here.
//
// A host writes its claim to a majority, and then reads everybody's records from a majority. Of two
// claimants, the one whose write finished later sees the other. A claimant wins only when no live
// host that it saw is left. It never adopts a rival's value: it yields to a live rival, and ignores
// a fenced one. Readers run the same ballot, in which only writers are their rivals.
class Ballots {
 public:
  Ballots(Disks& disks, Roster& roster, Areas& areas, Handovers& handovers, Membership& member);

  // Carries the bid as far as it can go now. Its claim stays open after a kContended in which it
  // asked first, and for a while after a kUndrained unless it presents. Handovers::rest ends it.
  Task<Outcome> attempt(Bid& bid);
  // If another host has won and is waiting for a drain: the drain that this bid would wait for too.
  Task<std::optional<Outcome>> foresee_drain(Bid& bid);

  // Shows other hosts that the bid waits, if there is room to.
  void stand_in_line(Bid& bid);
  // A bid that waits for a drain must keep out no bid that needs other disks.
  void leave_line(Bid& bid);

  // How long the bid's last write and read of the table took, or a later ballot's here.
  Duration round(const Bid& bid) const;

  CanVote& voting() { return voting_; }
  const CanVote& voting() const { return voting_; }
  RightOfWay& right_of_way() { return way_; }
  Rivals& rivals() { return rivals_; }
  const DrainDuties& duties() const { return duties_; }

 private:
  DiskSet writable() const;
  Task<Time> write_then_read();

  Task<std::optional<Outcome>> list_suspects(Bid& bid);
  bool may_follow_a_writer(const Bid& bid) const;
  bool outlasts(const Bid& bid, const Outcome& rival) const;
  Task<std::optional<Outcome>> clear_suspects(Bid& bid);
  Task<std::optional<Outcome>> clear(Bid& bid, HostId id);
  bool reopen_for_hidden(Bid& bid);
  void withdraw(Bid& bid);
  Task<> win(Bid& bid);
  Outcome undrained(Bid& bid, Outcome undrained);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Handovers& handovers_;
  Membership& member_;
  Scheduler& scheduler_;
  DrainDuties duties_{disks_, roster_, areas_};
  CanVote voting_{disks_, member_};
  RightOfWay way_{disks_, areas_};
  Rivals rivals_;
  OfferCheck offer_check_;
  Mirror::Version claims_written_by_ = 0;
  Duration last_round_{};
  Time last_round_ended_ = kLongAgo;
  Batcher<Time> rounds_;
};

}  // namespace tenure
