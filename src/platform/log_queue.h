#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "base/allowance.h"
#include "base/env.h"

namespace tenure {

// The lines that wait to be written, and the rules for dropping them.
class LogQueue {
 public:
  static constexpr size_t kMostBytes = 2 << 20;
  // The journal would split a much longer one, and read a priority from the second part.
  static constexpr size_t kLongestMessage = 4000;
  // For each kind of message.
  static constexpr Allowance kRoutine{10'000, 5ms};
  static constexpr Allowance kAlarming{500, 1s};

  struct Line {
    LogLevel level;
    std::string message;
    std::chrono::system_clock::time_point made = std::chrono::system_clock::now();
  };

  void add(Line line, Time now);
  bool empty() const { return lines_.empty(); }
  Line take();

  uint64_t dropped() const { return dropped_; }
  bool has_untold_drops() const { return !untold_.empty(); }
  // Adds a line for each cause of the drops since the last call.
  void tell_of_drops();

 private:
  static size_t cost(const Line& line) { return sizeof line + line.message.size(); }
  void push(Line line);
  void make_room();
  void drop(const std::string& cause);

  std::deque<Line> lines_;
  size_t bytes_ = 0;
  std::map<std::pair<LogLevel, std::string>, Allowance> kinds_;
  std::map<std::string, uint64_t> untold_;
  uint64_t dropped_ = 0;
};

}  // namespace tenure
