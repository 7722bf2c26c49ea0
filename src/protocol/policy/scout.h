#pragma once

#include <set>

#include "protocol/core/rivals.h"
#include "protocol/policy/can_vote.h"

namespace tenure {

// Finds out who is in a bid's way without claiming anything. It starts from the records that the
// roster already holds, so what it finds may be out of date, and what it misses proves nothing.
class Scout {
 public:
  Scout(Disks& disks, Roster& roster, Areas& areas, Rivals& rivals, CanVote& voting);

  // Searches one disk, for the bid's new Sight.
  Task<> glance(Bid& bid, Lane lane = Lane::kBallot);
  // What a few names of a crowd of bids tell of the rest.
  struct Sample {
    bool is_in_use = true;  // Without a cache, it takes a glance to tell.
    HostId holder = 0;      // A host that seems to have most of them.
  };
  Task<Sample> sample(const Bid& bid);
  // Returns whether the records at hand may show who waits for the lease. With a cache that takes a
  // glance, which it makes only if the lease was in demand.
  Task<bool> look_at_line(Bid& bid);
  Task<bool> glance_at_board() { return board_glances_.next(); }

  // A likely holder, if a majority read made after this call confirms it.
  Task<std::optional<Outcome>> confirmed_holder(Bid& bid);
  // That host, if a fresh read shows it as a holder.
  Task<std::optional<Outcome>> confirm(Bid& bid, HostId id);
  // A holder or a claimant.
  Task<std::optional<Outcome>> known_rival(Bid& bid);

 private:
  using Hosts = std::shared_ptr<const std::set<HostId>>;

  Task<> time_a_glance(Sought sought);
  Task<bool> read_board();
  Task<Sample> glance_at_sample();
  bool has_most(HostId id, std::span<const LeaseKey> keys) const;
  Task<HostId> check_known_holder(std::span<const LeaseKey> keys);
  Task<> look_at(HostId holder, Ranges more);
  Task<> read_table_at_leisure(HostId holder);
  Task<Hosts> weigh_matches();

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Rivals& rivals_;
  CanVote& voting_;
  Batcher<bool> board_glances_;
  size_t askers_ = 0;
  std::map<HostId, size_t> matches_;
  Batcher<Hosts> likely_holders_;
  bool is_timing_ = false;
  std::vector<LeaseKey> sample_;
  Time knows_ranks_until_ = kLongAgo;
  Batcher<Sample> samples_{disks_.scheduler(), [this] { return glance_at_sample(); }};
  Tasks tasks_;
};

}  // namespace tenure
