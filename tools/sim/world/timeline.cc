#include "sim/world/timeline.h"

#include <algorithm>

namespace tenure::sim {

void Timeline::at(Instant when, Step step) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(step);
  heap_.push({std::max(when, now_), added_++, slot});
}

bool Timeline::run_next(Instant limit) {
  if (heap_.empty() || heap_.top().when > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  const Entry entry = heap_.top();
  heap_.pop();
  const Step step = std::move(slots_[entry.slot]);
  free_slots_.push_back(entry.slot);
  now_ = entry.when;
  step();
  return true;
}

void Timeline::clear() {
  heap_ = {};
  slots_.clear();
  free_slots_.clear();
}

}  // namespace tenure::sim
