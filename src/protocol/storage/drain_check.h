#pragma once

#include <deque>

#include "base/time.h"

namespace tenure {

// Turns the times of probes into the answer to "has this disk drained since then?".
//
// A frozen host learns of an answer late, so a probe was served at some time between its sending
// and our seeing it. Each test takes the less favourable end.
class DrainCheck {
 public:
  void answered(Time sent, Time now);
  void failed() { streak_.clear(); }

  // Whether the disk has answered steadily for `span`, starting after `time`.
  bool steady_since(Time time, Duration span) const;
  // Whether every write that was abandoned before `time` has ended.
  bool drained_since(Time time) const { return time <= drained_; }
  // When a probe could complete the check for `time`, if the streak has begun.
  Time completes_at(Time time) const;

 private:
  struct Probe {
    Time sent;
    Time seen;
  };

  const Probe* first_sent_after(Time time) const;

  std::deque<Probe> streak_;
  Time drained_ = kLongAgo;
};

}  // namespace tenure
