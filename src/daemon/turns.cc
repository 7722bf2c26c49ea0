#include "daemon/turns.h"

#include "platform/clock.h"

namespace tenure {

void Turns::run() {
  if (held_) return alarm_.set(kNever);
  const Time end = host_now() + 1ms;
  while (!jobs_.empty() && host_now() < end) {
    auto next = jobs_.upper_bound(served_last_);
    if (next == jobs_.end()) next = jobs_.begin();
    auto& [user, queue] = *next;
    served_last_ = user;
    const auto job = std::move(queue.front());
    queue.pop_front();
    if (queue.empty()) jobs_.erase(next);
    job();
  }
  alarm_.set(jobs_.empty() ? kNever : kLongAgo);
}

}  // namespace tenure
