#pragma once

#include "protocol/core/handovers.h"
#include "protocol/core/rivals.h"

namespace tenure {

// The part of a ballot that only a presenter needs: whether its generation is still on offer.
class OfferCheck {
 public:
  OfferCheck(Disks& disks, Roster& roster, Areas& areas, Rivals& rivals, Handovers& handovers)
      : disks_(disks), roster_(roster), areas_(areas), rivals_(rivals), handovers_(handovers) {}

  // Notes what a dead suspect took, or may have.
  Task<> account_for_dead(Bid& bid, HostId id);
  // The offer must be read after every other suspect. If there is none, this does so at once,
  // beside the read of the giver's area, and returns that host. Otherwise it returns 0.
  Task<HostId> read_lone_giver(const Bid& bid, HostId own_id);
  // Call it once no rival is left. Returns what stands in the way, if anything.
  Task<std::optional<Outcome>> check(Bid& bid, HostId lone_giver) {
    return bid.shared ? check_share(bid) : check_offer(bid, lone_giver);
  }

 private:
  Task<std::optional<Outcome>> check_offer(Bid& bid, HostId lone_giver);
  Task<std::optional<Outcome>> check_share(Bid& bid);
  Task<std::optional<Outcome>> presented_share(Bid& bid, HostId id);
  void note_giver(Bid& bid, HostId giver) const;
  std::optional<Outcome> doubt_about(const Bid& bid, HostId giver) const;

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Rivals& rivals_;
  Handovers& handovers_;
  Scheduler& scheduler_ = disks_.scheduler();
};

}  // namespace tenure
