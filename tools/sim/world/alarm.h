#pragma once

#include <vector>

#include "sim/world/timeline.h"

namespace tenure::sim {

// A timer that is cheap to set again and again.
class Alarm {
 public:
  Alarm(Timeline& timeline, Step ring) : timeline_(timeline), ring_(std::move(ring)) {}
  Alarm(const Alarm&) = delete;

  // Replaces the last setting. kForever turns it off.
  void set(Instant when) {
    wanted_ = when;
    if (when >= checks_.back()) return;
    checks_.push_back(when);
    timeline_.at(when, [this] { check(); });
  }

 private:
  void check() {
    checks_.pop_back();
    if (wanted_ > timeline_.now()) return set(wanted_);
    wanted_ = kForever;
    ring_();
  }

  Timeline& timeline_;
  Step ring_;
  Instant wanted_ = kForever;
  std::vector<Instant> checks_{kForever};  // On the timeline, soonest last.
};

}  // namespace tenure::sim
