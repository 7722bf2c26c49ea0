#pragma once

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <random>

#include "base/scheduler.h"

namespace tenure::model {

// A clock that leaps from one event to the next, and dice that depend only on the seed.
class VirtualTime final : public Env {
 public:
  explicit VirtualTime(uint64_t seed) : random_(seed) {}

  Time now() override { return now_; }
  WallTime wall_time() override { return {}; }
  uint64_t random() override { return random_(); }
  void wake_at(Time when) override { wake_ = when; }
  bool logs(LogLevel /*level*/) const override { return false; }
  void log(LogLevel /*level*/, std::string_view /*message*/) override {}

  Scheduler& scheduler() { return scheduler_; }
  Wait sleep(Duration duration) { return scheduler_.sleep(duration); }

  // Returns whether `done` came true in that time.
  template <typename Condition>
  bool run_until(Condition done, Duration most) {
    for (const Time end = now_ + most; !done();) {
      if (wake_ > end) return false;
      now_ = std::max(now_, std::exchange(wake_, kNever));
      scheduler_.run();
    }
    return true;
  }

  // Strictly between 0 and 1.
  double uniform() { return (static_cast<double>(random() >> 12) + 0.5) / (uint64_t{1} << 52); }
  bool chance(double probability) { return probability > 0 && uniform() < probability; }
  int below(int limit) { return static_cast<int>(random() % limit); }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  // Exponentially distributed.
  Duration about(Duration mean) { return from_seconds(-std::log(uniform()) * to_seconds(mean)); }

 private:
  Time now_{};
  Time wake_ = kNever;
  std::mt19937_64 random_;
  Scheduler scheduler_{*this};
};

}  // namespace tenure::model
