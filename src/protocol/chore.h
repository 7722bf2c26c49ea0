#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/scheduler.h"

namespace tenure {

// Why an operator's command was not carried out.
struct Setback {
  enum Kind : uint8_t {
    kRefused,      // It will not work as asked.
    kUnavailable,  // A disk failed, or too few can be used.
    kBusy,         // A host or another command is in the way.
  };

  Kind kind = kRefused;
  std::string reason;
};

// The result of an operator's command, such as a repair.
template <typename T = void>
using Chore = tl::expected<T, Setback>;

inline tl::unexpected<Setback> setback(Setback::Kind kind, std::string reason) {
  return tl::make_unexpected(Setback{kind, std::move(reason)});
}

// Gives a failure its kind.
inline Chore<> as(Setback::Kind kind, Result<> result) {
  return result ? Chore<>() : setback(kind, std::move(result.error()));
}

// Whether whoever asked for a chore is still waiting for it.
using Wanted = std::function<bool()>;

inline Chore<> check_wanted(const Wanted& wanted) {
  if (wanted()) return {};
  return setback(Setback::kRefused, "it was interrupted");
}

// Runs steps that may be dropped at any point. It succeeds only if they are still wanted then.
inline Task<Chore<>> while_wanted(Scheduler& scheduler, Wanted wanted, Task<Chore<>> steps) {
  constexpr Duration kAskEvery = 100ms;
  std::optional<Chore<>> result;
  Signal ended(scheduler);
  const auto run = [&]() -> Task<> {
    result = co_await steps;
    ended.notify();
  };
  Tasks running;
  running.spawn(run());
  while (!result && wanted()) co_await ended.wait(scheduler.now() + kAskEvery);
  co_return result && !*result ? *result : check_wanted(wanted);
}

}  // namespace tenure
