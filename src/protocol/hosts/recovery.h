#pragma once

#include "protocol/hosts/roster.h"

namespace tenure {

// Decides when a disk that may have forgotten can vote again.
//
// Nothing is ever copied onto it. Live hosts rewrite their own sectors, and what dead hosts left on
// too few disks, an epoch and a generation each, goes on the board.
class Recovery {
 public:
  Recovery(Disks& disks, Roster& roster);

  // The disk has been caught losing writes. Marks it stale for every host.
  void report_loss(size_t place);
  // A write that was only under way looks like a loss, until a second look.
  Task<> drop_false_losses();
  // When this host began to read the hosts' records.
  Time first_audit() const { return first_audit_; }

 private:
  DiskSet unaudited() const;
  Time blind_trust_from(size_t place) const;
  Task<> keep_auditing();
  Task<> audit();
  Task<> await_another_chance(Duration rest);
  Task<> keep_comparing();
  Task<Reading> compare_disks();
  void post_what_a_majority_lacks(const Reading& reading, HostId id);

  Task<> mark_stale(size_t place);
  Task<> keep_listening();
  Task<> keep_healing(size_t place);
  Task<bool> has_caught_up(size_t place);
  Task<bool> all_heard_of_replacement(size_t place);
  Duration spread() const;

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  Time first_audit_ = kNever;
  Tasks tasks_;
};

}  // namespace tenure
