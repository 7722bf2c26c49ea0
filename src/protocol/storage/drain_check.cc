#include "protocol/storage/drain_check.h"

#include <algorithm>

#include "protocol/timers.h"

namespace tenure {
namespace {

constexpr Duration kSpan = kDrain + drift_allowance(kDrain);
constexpr Duration kGap = kDrainGap - drift_allowance(kDrainGap);

}  // namespace

void DrainCheck::answered(Time sent, Time now) {
  if (now - sent > kGap) return failed();
  if (!streak_.empty() && now - streak_.back().sent > kGap) failed();
  if (!streak_.empty() && sent < streak_.back().sent) return;
  streak_.push_back({sent, now});
  while (sent - streak_.front().seen >= kSpan) {
    drained_ = streak_.front().sent;
    streak_.pop_front();
  }
}

bool DrainCheck::steady_since(Time time, Duration span) const {
  const Probe* first = first_sent_after(time);
  return first != nullptr && streak_.back().sent - first->seen >= span;
}

Time DrainCheck::completes_at(Time time) const {
  const Probe* first = first_sent_after(time);
  return first != nullptr ? first->seen + kSpan : kNever;
}

const DrainCheck::Probe* DrainCheck::first_sent_after(Time time) const {
  const auto probe = std::ranges::lower_bound(streak_, time, {}, &Probe::sent);
  return probe != streak_.end() ? &*probe : nullptr;
}

}  // namespace tenure
