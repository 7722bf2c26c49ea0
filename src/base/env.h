#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace tenure {

enum class LogLevel { kDebug, kInfo, kWarning, kError };
inline constexpr std::array kLogLevelNames{"debug", "info", "warning", "error"};

// Time, randomness and logging, as the daemon or the simulator provides them.
class Env {
 public:
  virtual ~Env() = default;

  virtual Time now() = 0;
  virtual WallTime wall_time() = 0;
  virtual uint64_t random() = 0;

  // Asks for one call of Scheduler::run, at `when` or later, and never from inside this call.
  // It replaces the previous request.
  virtual void wake_at(Time when) = 0;

  virtual bool logs(LogLevel level) const = 0;
  virtual void log(LogLevel level, std::string_view message) = 0;

  // Notes that a rare branch ran, so that tests can show that they reach it.
  virtual void reached(std::string_view /*branch*/) {}
  // Only the simulator can turn a defence off, to show that a test needs it: see scripts/mutate.
  virtual bool defends(std::string_view /*defence*/) const { return true; }
};

}  // namespace tenure
