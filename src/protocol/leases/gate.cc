#include "protocol/leases/gate.h"

namespace tenure {

Gate::Gate(Disks& disks, const Vigil& vigil)
    : disks_(disks), vigil_(vigil), scheduler_(disks.scheduler()) {
  tasks_.spawn(keep());
}

Task<> Gate::pass() {
  if (disks_.congestion().rest() == 0us) co_return;
  scheduler_.reached("courtesy: held back from overloaded disks");
  has_queue_ = true;
  arrived_.notify();
  co_await opened_.wait();
}

// All the bids that have waited go together, and share their writes and reads.
Task<> Gate::keep() {
  for (Time opened = scheduler_.now();; opened = scheduler_.now()) {
    co_await arrived_.until([this] { return has_queue_; });
    // Hosts that were held up together should not all come back together.
    const Duration rest = disks_.congestion().rest();
    co_await scheduler_.sleep_until(opened + rest / 2 + scheduler_.random_up_to(rest));
    const Time limit = scheduler_.now() + rest;
    while (scheduler_.now() < limit &&
           (vigil_.expects_takeover() || scheduler_.now() < shut_until_)) {
      co_await scheduler_.sleep(rest / 16 + 1ms);
    }
    has_queue_ = false;
    opened_.notify();
  }
}

}  // namespace tenure
