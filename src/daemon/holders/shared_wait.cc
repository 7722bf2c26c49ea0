#include "daemon/holders/shared_wait.h"

#include <utility>

#include "base/on_exit.h"

namespace tenure {

Result<> SharedWait::operator()(const Delay& delay) {
  std::unique_lock lock(mutex_);
  for (const uint64_t needed = begun_ + 1; finished_ < needed;) {
    if (!is_running_) return run(lock, delay);
    if (!cause_.empty()) delay(cause_);
    changed_.wait(lock);
  }
  return {};
}

Result<> SharedWait::run(std::unique_lock<std::mutex>& lock, const Delay& delay) {
  is_running_ = true;
  const uint64_t number = ++begun_;
  lock.unlock();
  bool has_succeeded = false;
  const OnExit end([&] {
    lock.lock();
    is_running_ = false;
    if (has_succeeded) finished_ = number;
    cause_.clear();
    changed_.notify_all();
  });
  const auto tell_all = [&](const std::string& cause) {
    delay(cause);
    const std::scoped_lock telling(mutex_);
    if (std::exchange(cause_, cause) != cause) changed_.notify_all();
  };
  return wait_(tell_all).map([&] { has_succeeded = true; });
}

}  // namespace tenure
