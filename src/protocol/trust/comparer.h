#pragma once

#include <functional>

#include "protocol/roster/roster.h"

namespace tenure {

// While this host lacks a disk or has yet to audit one, sees to it that the disks which it does
// reach are compared often.
//
// The missing disk may have forgotten, and hosts that reach it may not reach ours. They trust it
// blind after a fence time, by when what only our disks hold must be on the board. One of the hosts
// that reach the same disks is enough. It keeps raising a count on the board while its comparisons
// end in time, and another takes the job only if that stops.
class Comparer {
 public:
  // Compares the disks for those IDs, posts what too few hold, and returns the disks that it read.
  using Compare = std::function<Task<DiskSet>(HostId first, HostId last)>;

  Comparer(Disks& disks, Roster& roster, Compare compare);

  // The last comparison whose posts were seen on a majority.
  struct Posted {
    DiskSet disks;
    Time began = kLongAgo;
  };
  const Posted& last_posted() const { return last_posted_; }

 private:
  struct Job {
    Time comparing_since = kNever;
    bool checking = false;
    bool failed = false;
  };

  Duration period() const { return disks_.timers().fence / 8; }
  uint32_t count(DiskSet reached) const;
  bool is_needed(DiskSet reached) const;
  bool is_overdue(const Job& job) const;

  Task<> stand_by();
  Task<bool> has_risen(DiskSet reached, uint32_t before, From from);
  Task<bool> do_the_job(DiskSet reached);
  Task<> compare_until_it_fails(DiskSet reached, Job& job);
  Task<DiskSet> compare_every_block();
  Task<> check_posts(Job& job, Posted comparison);
  Task<> let_posts_land();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  const Compare compare_;
  Posted last_posted_;
  Tasks tasks_;
};

}  // namespace tenure
