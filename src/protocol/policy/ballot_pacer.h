#pragma once

#include "protocol/core/ballot_policy.h"
#include "protocol/policy/can_vote.h"
#include "protocol/policy/crowds.h"
#include "protocol/policy/right_of_way.h"

namespace tenure {

// Paces this host's ballots, so that an open claim holds up its rivals as briefly as it can.
class BallotPacer final : public BallotPolicy {
 public:
  BallotPacer(Disks& disks, Roster& roster, Areas& areas, Membership& member)
      : disks_(disks),
        roster_(roster),
        member_(member),
        voting_(disks, member),
        way_(disks, roster, areas),
        crowds_(disks, roster, areas.finder()) {}

  Task<> await_turn_to_claim(const Bid& bid) override;
  bool may_stand_in_line() const override;
  Task<Sight> run_first_round(Bid& bid, Task<Sight> round) override;
  Task<Sights> run_roll_call(Task<Sights> call_and_read) override;
  Task<Sights> run_read(Task<Sights> read) override { return voting_.watch(std::move(read)); }
  Announcer::Way way_to_announce(size_t rows) const override {
    return crowds_.way_to_announce(rows);
  }
  void note_crowd(double crowd) override { crowds_.note(crowd); }
  bool reads_pages_early() const override { return !disks_.is_majority(disks_.slow()); }
  bool reads_table_again(const Bid& bid) const override;
  bool outlasts(const Bid& bid, const Outcome& rival) const override;
  bool looks_again_at(const Bid& bid, const Outcome& rival) const override;
  bool keeps_claim_for(Bid& bid, const Outcome& undrained) const override;

  // How long the bid's last write and read of the table took, or a later ballot's here.
  Duration round(const Bid& bid) const;

  const Crowds& crowds() const { return crowds_; }
  CanVote& voting() { return voting_; }
  const CanVote& voting() const { return voting_; }
  RightOfWay& right_of_way() { return way_; }

  // For a moment, as a claim needs the room. Returns false if that is so already.
  bool keep_out_of_lines();

 private:
  Task<> await_disks(const Bid& bid);
  DiskSet writable() const;

  Disks& disks_;
  const Roster& roster_;
  Membership& member_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Time began_ = scheduler_.now();
  CanVote voting_;
  RightOfWay way_;
  Crowds crowds_;
  Time out_of_lines_until_ = kLongAgo;
  Duration last_round_{};
  Time last_round_ended_ = kLongAgo;
};

}  // namespace tenure
