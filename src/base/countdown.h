#pragma once

#include <functional>
#include <memory>

namespace tenure {

// Runs `done` once the result, or its copies, have been called that many times.
inline std::function<void()> after(size_t steps, std::function<void()> done) {
  return [left = std::make_shared<size_t>(steps), done = std::move(done)] {
    if (--*left == 0) done();
  };
}

}  // namespace tenure
