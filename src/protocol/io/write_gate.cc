#include "protocol/io/write_gate.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kLeastLife = 10ms;
// Fewer would add reads on an overloaded array, and delay its failovers.
constexpr int kLifeInRoundTrips = 16;
constexpr Duration kLeastPatience = 200ms;
constexpr int kPatienceInRoundTrips = 2;

}  // namespace

void WriteGate::note_ours() {
  ours_until_ = scheduler_.now() + kLeastLife + kLifeInRoundTrips * latency_;
  if (std::exchange(asked_, kNever) != kNever) opened_.notify();
}

Time WriteGate::end_of_patience() const {
  if (!is_asking()) return kNever;
  return asked_ + kLeastPatience + kPatienceInRoundTrips * latency_;
}

bool WriteGate::is_open() const {
  const Time now = scheduler_.now();
  return !disk_.is_numbered() || now < ours_until_ || now >= end_of_patience();
}

Wait WriteGate::knock(Time deadline) {
  if (is_open()) return opened_.wait(deadline);
  if (!is_asking()) {
    asked_ = scheduler_.now();
    ask_();
  }
  return opened_.wait(std::min(deadline, end_of_patience()));
}

}  // namespace tenure
