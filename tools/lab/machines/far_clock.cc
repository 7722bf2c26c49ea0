#include "lab/machines/far_clock.h"

#include <algorithm>

namespace tenure::lab {
namespace {

// The estimate follows the readings this slowly, so that their noise stays out of the waits.
constexpr Duration kSmoothing = 1s;

// With a microsecond for rounding.
Duration drift_in(Duration time) { return std::chrono::abs(time) / 1000 + 1us; }

Duration share_of(Duration whole, Duration part, Duration of) {
  return from_seconds(to_seconds(whole) * to_seconds(part) / to_seconds(of));
}

}  // namespace

Result<> FarClock::add(Duration sent, Duration theirs, Duration received) {
  Duration least = sent - theirs - 1us;
  Duration most = received - theirs + 1us;
  Duration estimate = (least + most) / 2;
  if (known()) {
    const Duration gap = theirs - last_reading();
    least = std::max(least, least_ - drift_in(gap));
    most = std::min(most, most_ + drift_in(gap));
    if (least > most || gap <= 0s) return failure("its clock has jumped, or is off by over 0.1%");
    const Duration wrong_by = (least + most) / 2 - offset();
    const Duration change = share_of(wrong_by, std::min(gap, kSmoothing), kSmoothing);
    estimate = offset() + std::clamp(change, -gap / 2, gap / 2);
  }
  least_ = least;
  most_ = most;
  steps_.push_back({theirs, estimate, std::max(most - estimate, estimate - least)});
  return {};
}

Duration FarClock::to_ours(Duration theirs) const {
  const auto next = std::ranges::upper_bound(steps_, theirs, {}, &Step::theirs);
  if (next == steps_.begin()) return theirs + next->offset;
  const Step& last = *std::prev(next);
  if (next == steps_.end()) return theirs + last.offset;
  return theirs + last.offset +
         share_of(next->offset - last.offset, theirs - last.theirs, next->theirs - last.theirs);
}

Duration FarClock::error(Duration from, Duration until) const {
  Duration worst{};
  if (const Step& first = steps_.front(); from <= first.ours()) {
    worst = first.error + drift_in(first.ours() - from);
  }
  if (const Step& last = steps_.back(); until >= last.ours()) {
    worst = std::max(worst, last.error + drift_in(until - last.ours()));
  }
  // Between two steps, the true offset can stray from a straight line by the drift in half the gap.
  auto step = std::ranges::upper_bound(steps_, from, {}, &Step::ours);
  if (step != steps_.begin()) --step;
  for (; step + 1 != steps_.end() && step->ours() <= until; ++step) {
    const Step& next = step[1];
    worst = std::max(worst,
                     std::max(step->error, next.error) + drift_in(next.theirs - step->theirs) / 2);
  }
  return worst;
}

}  // namespace tenure::lab
