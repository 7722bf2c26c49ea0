#include "protocol/core/span_choice.h"

namespace tenure {
namespace {

// A longer span puts off every wait for unseen hosts, which a passing spell is not worth.
constexpr Duration kSlowForGood = 3min;
// A narrow array looks well from time to time, until the hosts stop sparing it.
constexpr Duration kLongestRespite = 30s;
constexpr Duration kQuickAnswer = 25ms;

}  // namespace

Equipment SpanChoice::equipment() const {
  Duration lag{};
  for (size_t place = 0; place < disks_.size(); ++place)
    lag = std::max(lag, disks_[place].disk().reconnection_lag());
  return {shortest_reset_, lag};
}

void SpanChoice::look_at_the_disks() {
  const Time now = disks_.scheduler().now();
  if (pulses_.needs_a_slow_disk()) slow_.last = now;
  slow_.since = now < slow_.last + kLongestRespite ? std::min(slow_.since, now) : kNever;
}

bool SpanChoice::is_slow_for_good() const {
  return slow_.since <= disks_.scheduler().now() - kSlowForGood;
}

// By as much as its pulses may be further apart than usual, as far as the limit leaves room.
Span SpanChoice::lengthened(Duration pause) const {
  const Timers& timers = disks_.timers();
  if (timers.by_intent && is_slow_for_good())
    pause = std::max(pause, timers.slow_renew() - timers.renew);
  const Span usual = timers.span_for(equipment());
  pause = std::max(std::min(pause, disks_.fence_limit() - usual.fence), 0us);
  return {usual.expiry + pause, usual.fence + pause};
}

Span SpanChoice::wanted() const {
  const bool may_pause =
      pulses_.may_soon_ration() && disks_.scheduler().defends("span-covers-a-rationed-pause");
  return lengthened(may_pause ? pulses_.rationed_pause() : 0s);
}

Duration SpanChoice::needed() const {
  return std::min(lengthened(pulses_.rationed_pause()).fence, disks_.fence_limit());
}

// Whether the disk cannot both take a pulse each second and do what it must. A host needs room for
// drain checks to get back the slots that errors have cost it, and each pulse there risks another.
// A takeover needs room too, and cannot wait for a longer span: that takes every disk.
bool SpanChoice::lacks_room(size_t place) const {
  const Link& link = disks_[place];
  if (link.has_stray_writes() && link.latency() > kQuickAnswer &&
      (!disks_.is_everything(disks_.answering()) || link.queue().is_crowded()))
    return true;
  const bool has_no_other = is_slow_for_good() || (disks_.taking_writes() & ~pulses_.slow()).none();
  // Giving way to a takeover hides a crowd.
  const IoQueue& queue = link.queue();
  const bool is_crowded =
      queue.is_crowded() || !disks_.scheduler().defends("only-a-crowd-thins-pulses-early") ||
      (queue.is_takeover_announced() && queue.was_crowded_after(slow_.since - kLongestRespite));
  return is_crowded && has_no_other && !disks_.is_everything(disks_.taking_writes());
}

// Rarer pulses with no longer span cost 4 s of what a host rides out. So they last only while every
// majority has a disk that lacks room.
bool SpanChoice::can_wait_for_a_span() const {
  if (!disks_.timers().by_intent || !disks_.scheduler().defends("span-grows-before-pulses-thin"))
    return false;
  const DiskSet full = pulses_.slow() & disks_.where([this](size_t d) { return lacks_room(d); });
  return full.none() || disks_.is_majority(disks_.taking_writes() & ~full);
}

// Rarer pulses spare a slow disk, but an outage may begin just before the next. So they are only as
// much further apart as the span has grown.
Duration SpanChoice::rest_for_slow_disks(Span earned) const {
  if (!pulses_.needs_a_slow_disk()) return 0s;
  const Timers& timers = disks_.timers();
  const Duration most = timers.slow_renew() - timers.renew;
  if (!can_wait_for_a_span()) return most;
  return std::clamp<Duration>(earned.fence - timers.span_for(equipment()).fence, 0s, most);
}

// A host whose disks are slow to come back renews that much sooner, to ride out as long a cut.
Duration SpanChoice::renewal_interval(Span earned) const {
  const Duration interval = disks_.timers().renew + rest_for_slow_disks(earned);
  const Duration lag = equipment().reconnection_lag;
  return std::max({interval - lag, interval / 2, std::min<Duration>(interval, 1s)});
}

}  // namespace tenure
