#include "protocol/core/span_choice.h"

namespace tenure {
namespace {

// A longer span puts off every wait for unseen hosts, which a passing spell is not worth.
constexpr Duration kSlowForGood = 3min;

}  // namespace

Equipment SpanChoice::equipment() const {
  Duration lag{};
  for (size_t place = 0; place < disks_.size(); ++place)
    lag = std::max(lag, disks_[place].disk().reconnection_lag());
  return {shortest_reset_, lag};
}

void SpanChoice::look_at_the_disks() {
  const Time now = disks_.scheduler().now();
  slow_since_ = pulses_.needs_a_slow_disk() ? std::min(slow_since_, now) : kNever;
}

// By as much as its pulses may be further apart than usual.
Span SpanChoice::lengthened(Duration pause) const {
  const Timers& timers = disks_.timers();
  if (!timers.by_intent) return timers.span();
  if (slow_since_ <= disks_.scheduler().now() - kSlowForGood)
    pause = std::max(pause, timers.slow_renew() - timers.renew);
  const Span usual = timers.span_for(equipment());
  return {usual.expiry + pause, usual.fence + pause};
}

Span SpanChoice::wanted() const {
  const bool may_pause =
      pulses_.may_soon_ration() && disks_.scheduler().defends("span-covers-a-rationed-pause");
  return lengthened(may_pause ? pulses_.rationed_pause() : 0s);
}

Duration SpanChoice::needed() const { return lengthened(pulses_.rationed_pause()).fence; }

// A host whose disks are slow to come back renews that much sooner, to ride out as long a cut.
Duration SpanChoice::renewal_interval() const {
  const Timers& timers = disks_.timers();
  const Duration interval = pulses_.needs_a_slow_disk() ? timers.slow_renew() : timers.renew;
  const Duration lag = equipment().reconnection_lag;
  return std::max({interval - lag, interval / 2, std::min<Duration>(interval, 1s)});
}

}  // namespace tenure
