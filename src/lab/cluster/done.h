#pragma once

#include <functional>
#include <memory>

namespace tenure::lab {

using Done = std::function<void()>;

// Calls start(item, done) for each item, and `all_done` once each has called its `done`.
template <typename Items, typename Start>
void for_all(const Items& items, Start start, Done all_done) {
  const auto left = std::make_shared<size_t>(std::size(items) + 1);
  const Done done = [left, all_done = std::move(all_done)] {
    if (--*left == 0) all_done();
  };
  for (const auto& item : items) start(item, done);
  done();
}

}  // namespace tenure::lab
