#pragma once

#include "base/scheduler.h"

namespace tenure {

// Notices that the disks are overloaded: large reads then take far longer than small ones. Work
// that can wait should then wait on this host, where urgent work can pass it.
class Congestion {
 public:
  explicit Congestion(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `small_read` is how long a small request takes now.
  void note_large_read(Duration took, Duration small_read);
  // How far apart such work should go out. Zero unless the disks are overloaded.
  Duration rest() const;

 private:
  Scheduler& scheduler_;
  Duration last_large_read_{};
  Time last_ended_ = scheduler_.now();
  Duration rest_{};
  Time overloaded_since_ = kLongAgo;
  Time rest_ends_ = kLongAgo;
};

}  // namespace tenure
