#pragma once

#include "protocol/core/offer_check.h"
#include "protocol/core/reannouncer.h"
#include "protocol/core/ripening.h"
#include "protocol/core/rounds.h"

namespace tenure {

// Decides who holds a lease. All of promises 1, 2 and 5 that concerns rivals is here.
//
// A host writes its claim to a majority, and then searches a majority for rivals' entries. Of two
// claimants, the one whose write finished later sees the other. A claimant wins only when no live
// host that it saw is left. It never adopts a rival's value: it yields to a live rival, and ignores
// a fenced one. Readers run the same ballot, in which only writers are their rivals.
class Ballots {
 public:
  Ballots(Disks& disks, Roster& roster, Areas& areas, Handovers& handovers, Membership& member,
          BallotPolicy& policy);

  // Carries the bid as far as it can go now. Its claim stays open after a kContended in which it
  // asked first, after a kUnripe, and for a while after a kUndrained unless it presents.
  // Handovers::rest ends it.
  Task<Outcome> attempt(Bid& bid);
  // For a bid that has won: takes a generation above every one that this host has seen since.
  Task<> renew_generation(Bid& bid);
  // Checks what must be true of a bid that has won. If it is not, there must be no grant.
  [[nodiscard]] bool may_grant(const Bid& bid) const;
  // If another host has won and is waiting for a drain: the drain that this bid would wait for too.
  Task<std::optional<Outcome>> foresee_drain(Bid& bid);
  // For a lease that this host holds alone: what the bid's disks must wait for before any write.
  Task<std::optional<Outcome>> find_earlier_writer(Bid& bid);

  // Shows other hosts that the bid waits, if there is room to.
  void stand_in_line(Bid& bid);
  // A bid that waits for a drain must keep out no bid that needs other disks.
  void leave_line(Bid& bid);

  Rivals& rivals() { return rivals_; }
  Ripening& ripening() { return ripening_; }
  const Ripening& ripening() const { return ripening_; }
  const DrainDuties& duties() const { return duties_; }

 private:
  Task<std::optional<Outcome>> claim_and_read(Bid& bid);
  Task<std::optional<Outcome>> claim_again(Bid& bid);
  Task<std::optional<Outcome>> take_sight(Bid& bid);
  bool outlasts(const Bid& bid, const Outcome& rival) const;
  void show_as_won(Bid& bid);
  Task<std::optional<Outcome>> win_or_yield(Bid& bid);
  bool must_look_again(Bid& bid);
  std::optional<Outcome> undrained(const Bid& bid);
  Outcome await_drain(Bid& bid, Outcome undrained);

  Task<std::optional<Outcome>> list_suspects(Bid& bid);
  std::map<HostId, Stamp> possible_writers(const Bid& bid) const;
  bool may_follow_a_writer(const Bid& bid, const std::map<HostId, Stamp>& writers) const;
  Task<std::optional<Outcome>> find_obstacle(Bid& bid);
  Task<std::optional<Outcome>> clear_suspects(Bid& bid);
  Task<std::optional<Outcome>> clear(Bid& bid, HostId id);
  Task<> raise_generation(Bid& bid);
  void withdraw(Bid& bid);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Handovers& handovers_;
  Membership& member_;
  BallotPolicy& policy_;
  Scheduler& scheduler_;
  DrainDuties duties_{disks_, roster_, areas_};
  Rivals rivals_;
  OfferCheck offer_check_;
  Doubts doubts_{disks_, roster_};
  Ripening ripening_{disks_, roster_, member_, doubts_};
  Reannouncer reannouncer_{disks_, member_};
  Rounds rounds_;
};

}  // namespace tenure
