#include "disk/pipeline/pacer.h"

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

namespace tenure::disk {
namespace {

// Grants come in batches, rather than with a wake-up each. The budget's burst makes up the time.
constexpr Span kShortestNap = 100us;

}  // namespace

void Pacer::set_rates(const Speed& speed) {
  const std::scoped_lock lock(mutex_);
  budget_.set_rates(speed, Clock::now());
  asio::post(io_, [this] { grant_due(); });
}

bool Pacer::try_pay(uint32_t bytes, Instant now) {
  const std::scoped_lock lock(mutex_);
  return budget_.try_pay(bytes, now);
}

void Pacer::enqueue(Budget::Flow flow, uint32_t bytes, Budget::Grant grant) {
  const std::scoped_lock lock(mutex_);
  budget_.enqueue(flow, bytes, std::move(grant));
  if (!std::exchange(awake_, true)) asio::post(io_, [this] { grant_due(); });
}

void Pacer::forget(Budget::Flow flow) {
  const std::scoped_lock lock(mutex_);
  budget_.forget(flow);
}

void Pacer::grant_due() {
  std::unique_lock lock(mutex_);
  const Instant now = Clock::now();
  const Instant next = budget_.grant_due(now);
  awake_ = next != Instant::max();
  lock.unlock();
  wakeup_.ring_by(std::max(next, now + kShortestNap));
}

}  // namespace tenure::disk
