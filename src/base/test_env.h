#pragma once

#include <algorithm>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "base/scheduler.h"

namespace tenure {

// Virtual time for tests. The scheduler runs only when it has asked to.
class TestEnv final : public Env {
 public:
  Time now() override { return now_; }
  WallTime wall_time() override { return {}; }
  uint64_t random() override { return random_(); }
  void wake_at(Time when) override { wake_ = when; }
  bool logs(LogLevel /*level*/) const override { return true; }
  void log(LogLevel /*level*/, std::string_view message) override { logged_.emplace_back(message); }
  // Since the last call.
  std::vector<std::string> logged() { return std::exchange(logged_, {}); }

  Scheduler& scheduler() { return scheduler_; }
  Duration elapsed() const { return now_ - kStart; }

  void run_for(Duration length) {
    const Time end = now_ + length;
    while (wake_ <= end) {
      now_ = std::max(now_, std::exchange(wake_, kNever));
      scheduler_.run();
    }
    now_ = std::max(now_, end);
  }
  // Time passes, and nothing runs.
  void freeze_for(Duration length) { now_ += length; }

 private:
  static constexpr Time kStart{1h};

  Time now_ = kStart;
  Time wake_ = kNever;
  std::vector<std::string> logged_;
  std::mt19937_64 random_;
  Scheduler scheduler_{*this};
};

}  // namespace tenure
