#pragma once

#include "protocol/trust/recovery.h"

namespace tenure {

// Spares the hosts of a large fleet that boot together from each auditing every ID.
//
// A host first *knocks*: it writes random bytes to one sector, and reads them back a moment later.
// If they stand, it is alone, and audits. Otherwise it is in a *crowd*. It then reads one group of
// IDs and claims one of those, by reads that count only if every disk answers them in full.
// Its trust comes later: on the word of the first few IDs, which do audit, or after another knock.
// model/forget_claim.pml has the claim.
class Crowd {
 public:
  // For a host that has no ID yet. It does nothing unless Disks::puts_off_audit.
  Crowd(Disks& disks, Roster& roster, Recovery& recovery, std::optional<HostId> wanted_id);

  // The IDs that this host has read in the place of an audit, if any.
  const std::vector<HostId>& group() const { return group_; }
  // Returns once the roster has a rough picture of the whole fleet.
  Task<> await_overview();

 private:
  Task<> run(std::optional<HostId> wanted_id);
  Task<bool> is_alone();
  Task<bool> read_group(uint32_t group);
  Task<> take_overview();
  Task<> await_turn_to_audit();

  Disks& disks_;
  Roster& roster_;
  Recovery& recovery_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::vector<HostId> group_;
  bool owes_an_overview_ = false;
  Tasks tasks_;
};

}  // namespace tenure
