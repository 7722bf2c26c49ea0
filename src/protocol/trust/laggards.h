#pragma once

#include "protocol/core/roster.h"

namespace tenure {

// Gets leave for this host's ballots to pass over a *laggard*: a disk that is far, or has just
// fallen silent, while a majority is quick. model/laggards.pml has the rule.
//
// Two hosts that share two disks are safe from one that lies. So a ballot may skip a disk only if
// every peer uses all the others. Each pulse names the disks that its host may skip. Some host that
// has a laggard reads all the pulses, and dates those disks in the marks. While the disks with a
// recent date are a minority, everybody may pass over them.
class Laggards {
 public:
  Laggards(Disks& disks, Roster& roster, bool resumed);

 private:
  Task<> time_the_disks();
  DiskSet lagging_now() const;
  bool is_silent(size_t place) const;
  Task<> keep_finding();
  Time skipped_at(size_t place) const;
  DiskSet skipped_since(Time time) const;
  Task<> keep_getting_leave();
  Task<> survey();
  void take_leave();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  Signal found_{scheduler_};
  Tasks tasks_;
};

// For this host's next pulse.
DiskSet disks_skipped(const Disks& disks);
// Whether peers may be passing over the only disks that would show them this host's claim, as no
// survey can have found it out yet: it has just joined without a disk, or may be on new snapshots.
bool must_outlast_leave(const Disks& disks, const Roster& roster, Time joined, bool resumed);

}  // namespace tenure
