#pragma once

#include "protocol/io/link.h"

namespace tenure {

// When a disk that has been awaited `since` then is too far behind the majority. A freeze of this
// host starts the wait again, but only a few times, or a host that stutters would wait for good.
class LagLimit {
 public:
  LagLimit(Scheduler& scheduler, Time since, Duration longest = Link::kLongestLag)
      : scheduler_(scheduler), since_(since), longest_(longest) {}

  Time end(Time now) {
    const Time woke = scheduler_.woke(now);
    const bool may_restart = restarts_ < kMostRestarts || !scheduler_.defends("a-lag-has-an-end");
    if (woke > since_ && may_restart && scheduler_.defends("a-freeze-is-no-lag")) {
      since_ = woke;
      ++restarts_;
    }
    return since_ + longest_;
  }

 private:
  static constexpr int kMostRestarts = 3;

  Scheduler& scheduler_;
  Time since_;
  Duration longest_;
  int restarts_ = 0;
};

}  // namespace tenure
