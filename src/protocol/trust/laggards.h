#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// Gets leave for this host's ballots to pass over a *laggard*: a disk that is far, or has just
// fallen silent, while a majority is quick. Once such leave is ripe, it also spares their claims
// the wait to ripen, so a host that lacks a disk altogether gets it too. model/laggards.pml has the
// rule.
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
  DiskSet lately_passed_over() const;
  bool is_silent(size_t place) const;
  Task<> keep_finding();
  DiskSet wanted();
  DiskSet skipped_since(Time time) const;
  Task<> keep_getting_leave();
  Task<> survey();
  void take_leave();
  void follow_the_marks(DiskSet passed_over);

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  // The disks that the marks on all the others have given leave to pass over, with no lapse.
  struct {
    DiskSet passed_over;
    Time since = kNever;
    Time date = kLongAgo;  // Of the last survey that they all show.
    Generation no_leave = 0;
  } shown_;
  std::array<Time, kMaxDisks> last_lost_;
  Generation last_survey_ = 0;  // Of this host's.
  Signal found_{scheduler_};
  Tasks tasks_;
};

// For a host that has gone without a disk since `lost`: until when peers may still have passed over
// one of the disks that it `uses`, with no wait for their claims to ripen. kLongAgo if none did.
Time end_of_leave(const Disks& disks, const Roster& roster, DiskSet uses, Time lost);
// A peer that has just lost a disk knows of a leave only from the marks. So those must have `shown`
// it for as long as a ripe claim, or a rollback could erase it unnoticed.
bool is_leave_ripe(const Disks& disks, Time shown);
// For this host's next pulse. `behind` is as in Mirror.
DiskSet disks_skipped(const Disks& disks, DiskSet behind);
// Whether peers may be passing over the only disks that would show them this host's claim, as no
// survey can have found it out yet: it has just joined without a disk, or may be on new snapshots.
bool must_outlast_leave(const Disks& disks, const Roster& roster, Time joined, bool resumed);

}  // namespace tenure
