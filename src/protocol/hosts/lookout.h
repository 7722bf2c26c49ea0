#pragma once

#include "protocol/hosts/roster.h"

namespace tenure {

// This host's share of noticing deaths.
//
// An observer's clock starts when it first sees a renewal, so somebody must look soon after each
// one. There are no appointed watchers, who could all die together. Instead each host samples the
// table at its own random phase, so that the cluster as a whole looks about kSamplesPerSecond times
// a second. The period divides the fence time, so the sample that starts a clock is followed by one
// that comes just as that clock runs out.
class Lookout {
 public:
  static constexpr int kSamplesPerSecond = 12;

  Lookout(Disks& disks, Roster& roster, HostId own_id);

 private:
  struct Duty {
    Duration period;
    bool on;
  };

  Duty duty() const;
  Task<> run();
  Task<> sample();
  Task<> judge_due_before(Time limit, Time sampled);
  void adopt_stalled_drains();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  const HostId own_id_;
  Tasks tasks_;
};

}  // namespace tenure
