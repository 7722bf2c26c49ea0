#pragma once

#include <functional>

#include "platform/event_loop.h"

namespace tenure {

// Resets a host that wakes from a suspend while armed. Its clock stood still, so its holders would
// write on for good beside whoever has taken their leases. This only cuts that short.
class SuspendGuard {
 public:
  SuspendGuard(EventLoop& loop, std::function<bool()> armed);

  // The reset follows in a moment, which leaves time for a note.
  bool tripped() const { return tripped_; }

 private:
  void look();

  EventLoop& loop_;
  std::function<bool()> armed_;
  Duration slept_at_most_ = Duration::max();  // Since boot, at the last look.
  bool tripped_ = false;
  Alarm alarm_;
};

}  // namespace tenure
