#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "protocol/core/growth.h"
#include "protocol/core/membership.h"
#include "protocol/trust/crowd.h"

namespace tenure {

// Finds a host ID that can be claimed, and claims it. It waits unarmed while there is none.
class Joiner {
 public:
  Joiner(Disks& disks, Roster& roster, Watchdog& watchdog, Recovery& recovery, const Crowd& crowd,
         std::string host_name, std::optional<HostId> wanted_id);

  // Fails only if the watchdog cannot be armed, the wanted ID does not exist, or maintenance
  // begins, after which the timers and the layout may be others.
  Task<Result<std::unique_ptr<Membership>>> join();
  // Ends an attempt whose join() was cancelled.
  Task<> stand_down();

  // Why the host has not joined yet.
  std::string obstacle() const;
  // Or for the drain check and the claim that follow it.
  bool waits_only_for_probation() const;

 private:
  Task<Result<std::unique_ptr<Membership>>> keep_trying();
  Task<> keep_looking_for_a_pioneer();
  void note_a_look(Time began);
  bool lacks_a_disk() const;
  bool any_runs() const;
  Task<> learn_whether_any_host_runs();
  Task<> follow_wall_clock();
  bool needs_a_later_release() const;
  bool claimable(HostId id, bool half_closed) const;
  std::optional<HostId> pick() const { return pick_among(candidates()); }
  std::optional<HostId> pick_among(const std::vector<HostId>& candidates) const;
  Task<std::optional<HostId>> choose(bool is_first_try);
  std::optional<HostId> pick_damaged() const;
  std::vector<HostId> candidates() const;
  std::optional<uint32_t> gate_to_open() const;
  Task<> open_a_gate();
  Duration turn_to_judge() const;
  Task<> survey();
  bool is_held_back() const { return recovery_.probation().forbids_a_claim(); }
  bool may_claim() const { return !is_held_back() && pick(); }
  Task<> wait_for_an_id();
  Task<> pass_on_losses();
  Task<> post_while_armed();
  Task<bool> have_claimants_ended(HostId id, Epoch epoch);
  Task<Result<>> arm(Time start);
  // From arming until its watchdog may reset this host.
  Duration time_to_live() const {
    return disks_.claim_span().on_a_chip(watchdog_.shortest_reset()).expiry;
  }
  Task<Result<std::unique_ptr<Membership>>> try_for(HostId id);
  Task<std::unique_ptr<Membership>> take(HostId id, Epoch epoch, Time armed);
  Task<std::optional<HostId>> await_own_old_id();
  Task<> hear_of_replacements();
  Task<> hear_of_steps();
  Task<> await_first_survey();
  Task<> poll_board();
  Task<> await_open_cluster();

  Disks& disks_;
  Roster& roster_;
  Watchdog& watchdog_;
  Recovery& recovery_;
  const Crowd& crowd_;
  Scheduler& scheduler_;
  const std::string host_name_;
  const std::optional<HostId> wanted_id_;
  Growth growth_{disks_, roster_};
  std::vector<HostId> watched_;      // The candidates that this host judges for itself.
  std::map<HostId, Epoch> doubted_;  // The last epoch whose claim has waited for a bad record.
  Time surveyed_ = kLongAgo;
  Time held_back_at_ = kLongAgo;
  Time first_look_ = kLongAgo;
  Time looked_ = kLongAgo;  // When the last look for a pioneer began.
  Time first_saw_the_mark_ = kLongAgo;
  Time missed_a_look_ = kLongAgo;
  Time open_again_at_ = kLongAgo;
  Time board_read_ = kLongAgo;
  Time pass_on_at_ = kNever;
  std::shared_ptr<Answer<Result<>>> arming_;
  bool saw_a_pioneer_ = false;
  bool armed_ = false;
  bool has_waited_ = false;
};

// Lets go of every write, and only then disarms. For `spared`, see Disks::let_go_of_writes.
Task<> disarm(Disks& disks, Watchdog& watchdog, Range spared = {0, 0});

}  // namespace tenure
