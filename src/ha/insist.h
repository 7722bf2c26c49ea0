#pragma once

#include <algorithm>
#include <type_traits>

#include "base/printable.h"
#include "base/scheduler.h"
#include "tenure/types.h"

namespace tenure::ha {

template <typename T>
T answer_of(Task<Expected<T>>);

// Repeats a question to the daemon until it is answered. `what` follows "cannot".
template <typename Ask, typename T = decltype(answer_of(std::declval<Ask>()()))>
Task<T> insist(Scheduler& scheduler, const char* what, Ask ask) {
  std::string said;
  for (Duration rest = 250ms;; rest = std::min<Duration>(2 * rest, 2s)) {
    Expected<T> answer = co_await ask();
    if (answer) co_return std::move(*answer);
    if (std::exchange(said, answer.error().message) != answer.error().message)
      scheduler.log(LogLevel::kWarning, "cannot {} yet: {}", what, printable(said));
    co_await scheduler.sleep(rest);
  }
}

}  // namespace tenure::ha
