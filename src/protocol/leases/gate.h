#pragma once

#include "protocol/hosts/vigil.h"

namespace tenure {

// Holds back bids that can wait while the disks are overloaded, so that takeovers pass them.
class Gate {
 public:
  Gate(Disks& disks, const Vigil& vigil);

  // Returns at once unless the disks are overloaded.
  Task<> pass();
  // Takeovers are under way until then.
  void keep_shut_until(Time time) { shut_until_ = std::max(shut_until_, time); }

 private:
  Task<> keep();

  Disks& disks_;
  const Vigil& vigil_;
  Scheduler& scheduler_;
  Time shut_until_ = kLongAgo;
  bool has_queue_ = false;
  Signal arrived_{scheduler_};
  Signal opened_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
