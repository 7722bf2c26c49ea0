#pragma once

#include <set>

#include "protocol/policy/ranks.h"
#include "protocol/policy/scout.h"

namespace tenure {

// Finds out whether a host at the front of the ranks has won a takeover, so that the losers can
// leave the disks to the winners. Nothing here matters for safety.
//
// A waiter cannot tell whether it is alone or one of the whole fleet, but a sample can. If the
// fronts of a few of its leases want them, then a good part of the fleet is racing, and its
// other bids are as good as lost. If they have not, then few race, and it can afford to hurry.
class Front {
 public:
  // With fewer hosts, all of them can afford to read the table at once.
  static constexpr size_t kLeastFleet = 64;

  Front(Disks& disks, Roster& roster, Rivals& rivals, Scout& scout);

  // Whether a bid that waits for a holder should show it. On busy disks, the first in rank may need
  // seconds after a verdict to get its claim out, and the others would take it that nobody races.
  bool should_stand_in_line(const Bid& bid, HostId own_id) const;

  // Call it when the bid's turn has come, and with no hurry. Returns nothing if the bid may still
  // win.
  Task<std::optional<Outcome>> winner(Bid& bid, const Rank& rank);

  // Turns split a takeover into a dozen searches, which is too many if much of a large fleet has
  // died. So a standby that meets no racers then claims all its leases together. Returns true when
  // it is time to, and otherwise false at once.
  Task<bool> await_lone_batch(const Bid& bid, HostId own_id);

 private:
  struct Race {
    Bid& bid;
    const Rank& rank;
    Generation began;  // No claim in it is older.
  };

  std::optional<HostId> claimant(const Race& race) const;
  bool is_in_line(const Race& race) const;
  bool is_held_up(const Race& race) const;
  bool is_lost(const Race& race);
  Task<> look_late(const Race& race);
  int score();
  Task<> sample(const Race& race);
  Task<> sample_unless_sure(const Race& race);
  Task<bool> peek(std::span<const HostId> ids);
  Task<bool> read_peeked();
  Task<bool> is_a_lone_standby();
  Task<> let_the_storm_pass();
  Task<> await_leisure();
  Time next_look();

  Disks& disks_;
  Roster& roster_;
  Rivals& rivals_;
  Scout& scout_;
  Scheduler& scheduler_;
  Elevator samples_{scheduler_, 1};
  std::set<HostId> peeked_;
  Batcher<bool> peeks_;
  // The first in rank of a few leases.
  std::vector<std::pair<HostId, LeaseKey>> firsts_;
  Batcher<bool> is_alone_{scheduler_, [this] { return is_a_lone_standby(); }};
  Time batch_at_ = kLongAgo;
  int score_ = 0;  // The samples that showed a racer, less those that did not.
  Time sampled_at_ = kLongAgo;
  Time storm_ends_ = kLongAgo;
  const Duration turn_at_leisure_ = scheduler_.random_up_to(5s);
  Time leisure_ = kLongAgo;
  Time looks_at_ = kLongAgo;
};

}  // namespace tenure
