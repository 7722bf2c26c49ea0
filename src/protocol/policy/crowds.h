#pragma once

#include "protocol/core/announcer.h"
#include "protocol/core/finder.h"

namespace tenure {

// Keeps the fleet from having more claims in flight than the cache can bear.
//
// Each claim keeps a cell stale until its note lands, and every search of that row must meanwhile
// wait or read the pages. So a longer queue makes each ballot dearer, and would never clear. A host
// that finds a crowd therefore holds its claims back, and they go later as one cheaper batch.
class Crowds {
 public:
  Crowds(Disks& disks, const Roster& roster, Finder& finder)
      : disks_(disks), roster_(roster), finder_(finder) {}

  // For a claim that has awaited the disks since then. Returns whether it had to wait here too.
  Task<bool> await_room(Time since);
  // Whether claims wait here, and the last look found other hosts' claims in their way.
  bool is_holding_back() const { return is_holding_back_; }
  Announcer::Way way_to_announce(size_t rows) const;
  // See Search::crowd.
  void note(double crowd);

 private:
  double recent() const;
  bool is_voucher_due() const;
  Task<> let_in(Duration spread);
  Task<bool> find_room(Time patience_ends);
  bool may_join_a_queue(Duration delay);

  Disks& disks_;
  const Roster& roster_;
  Finder& finder_;
  Scheduler& scheduler_ = disks_.scheduler();
  double crowd_ = 0;
  Time noted_ = kLongAgo;
  Time crowded_ = kLongAgo;
  bool is_holding_back_ = false;
  Duration least_latency_ = disks_.latency();
  Time got_used_ = scheduler_.now();
  size_t waiting_ = 0;
  Time let_in_ = kLongAgo;
  Signal opened_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
