#include "daemon/turns.h"

#include "platform/clock.h"

namespace tenure {

void Turns::run() {
  const Time end = host_now() + 1ms;
  while (!jobs_.empty() && host_now() < end) {
    const auto job = std::move(jobs_.front());
    jobs_.pop_front();
    job();
  }
  alarm_.set(jobs_.empty() ? kNever : kLongAgo);
}

}  // namespace tenure
