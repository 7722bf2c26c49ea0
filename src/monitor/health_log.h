#pragma once

#include <string>
#include <vector>

#include "base/scheduler.h"
#include "protocol/vitals.h"

namespace tenure::monitor {

// Logs each change of a disk's state, and why a renewal is late. It says so while the renewal is
// still waiting, since the host may be reset before it ends.
class HealthLog {
 public:
  // A renewal is late if it is not acknowledged this long after it was due.
  static constexpr Duration kLate = 1s;
  static constexpr Duration kLookEvery = 1s;

  explicit HealthLog(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Call it every kLookEvery. `overslept` is how late this call is.
  void look(const Vitals& vitals, Duration overslept);
  // Returns how long it took.
  Duration renewed(const Renewal& renewal, const Vitals& vitals);

 private:
  void log_disks(const Vitals& vitals);
  void log_overdue(const Vitals& vitals);

  Scheduler& scheduler_;
  std::vector<DiskStatus::State> logged_;
  Time acknowledged_ = kLongAgo;
  Time warned_ = kLongAgo;
};

}  // namespace tenure::monitor
