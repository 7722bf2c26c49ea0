#pragma once

#include <functional>

#include "base/countdown.h"

namespace tenure::lab {

using Done = std::function<void()>;

// Calls start(item, done) for each item, and `all_done` once each has called its `done`.
template <typename Items, typename Start>
void for_all(const Items& items, Start start, Done all_done) {
  const Done done = after(std::size(items) + 1, std::move(all_done));
  for (const auto& item : items) start(item, done);
  done();
}

}  // namespace tenure::lab
