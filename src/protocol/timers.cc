#include "protocol/timers.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kLeastRenew = 500ms;
constexpr Duration kMostFence = 1h;
constexpr Duration kLeastRideOut = 1500ms;
constexpr Duration kMostRideOut = 30min;
// After a shorter cut, no transport has to log in again.
constexpr Duration kShortestCut = 5s;
// This keeps a failover under the default timers within a minute.
constexpr Duration kMostForEquipment = 21s;
// Enough for a chip that counts a least timeout of 3 s twice.
constexpr Duration kFenceForAnyChip = 24s;
// That chip, on a transport that takes all the rest.
constexpr Equipment kWorstEquipment{7500ms, kMostForEquipment};
// A chip is allowed to run 1% slow. The feeder's last feed has a quarter of a second to spare.
constexpr Duration kChipsError = 100ms;

// The feeder's last feed leaves room for two timeouts.
constexpr Duration expiry_for(Duration fence, std::chrono::seconds least) {
  return fence - 2 * least;
}

Timers derive(Duration renew, Duration fence, std::chrono::seconds least) {
  const auto third = std::chrono::floor<std::chrono::seconds>((fence - renew) / 3);
  return {renew, expiry_for(fence, least), fence, std::clamp(third, least, kMostWatchdogTimeout),
          least};
}

}  // namespace

Span Span::on_a_chip(Duration shortest_reset) const {
  const Duration early = in_tenths(std::max(2 * shortest_reset - kChipsError, 0us));
  return {std::min(expiry, fence - early), fence};
}

Result<Timers> Timers::profile(std::string_view name) {
  if (name == "default") return riding_out(30s);
  if (name == "fast") return riding_out(16s);
  if (name == "patient") return riding_out(70s);
  if (name == "quick") return riding_out(kLeastRideOut);
  return failure("unknown timer profile \"{}\": use quick, default, fast or patient", name);
}

Result<Timers> Timers::riding_out(Duration outage, Duration renew) {
  if (outage < kLeastRideOut || outage > kMostRideOut)
    return failure("the outage to ride out must be from 1.5 s to half an hour");
  Timers timers = derive(renew, in_tenths(outage) + renew + kTimeToRecover + 2s, 1s);
  timers.by_intent = true;
  return timers.check().map([&] { return timers; });
}

Result<Timers> Timers::custom(Duration renew, Duration fence) {
  const Timers timers = derive(renew, fence, fence < 30s ? 2s : renew <= 1s ? 1s : 3s);
  return timers.check().map([&] { return timers; });
}

Timers Timers::with(Span span) const {
  Timers timers = *this;
  timers.expiry = span.expiry;
  timers.fence = span.fence;
  return timers;
}

// A chip resets its host two of its shortest timeouts before the deadline, and is fed only while
// three fit.
Span Timers::span_for(Equipment equipment) const {
  if (!by_intent) return span();
  const auto rounded_up = [](Duration time) {
    return std::chrono::ceil<std::chrono::seconds>(time);
  };
  const Duration reset = equipment.shortest_reset;
  const Duration lag = ride_out() < kShortestCut ? 0s : equipment.reconnection_lag;
  const Duration chip = rounded_up(2 * (reset - watchdog_least) - kChipsError);
  const Duration extra = std::min(lag + std::max(chip, 0us), kMostForEquipment);
  return {expiry + std::min(lag, extra),
          std::max<Duration>(fence + extra, rounded_up(renew + 3 * reset))};
}

Span Timers::claim_span() const {
  if (!by_intent || fence >= kFenceForAnyChip) return span();
  return {expiry_for(kFenceForAnyChip, watchdog_least), kFenceForAnyChip};
}

Duration Timers::longest_fence() const {
  return std::max(span_for(kWorstEquipment).fence + rationed_pause(), claim_span().fence);
}

Result<Duration> Timers::longest_fence_for(Duration outage) const {
  return riding_out(outage, renew).map([this](Timers changed) {
    changed.drain = drain;
    return changed.longest_fence();
  });
}

Duration Timers::ride_out(Equipment equipment) const {
  const Duration lives = span().on_a_chip(equipment.shortest_reset).expiry;
  const Duration stall = std::max(lives - renew - kTimeToRecover, 0us);
  return std::max(stall - equipment.reconnection_lag, std::min(stall, kShortestCut));
}

Result<> Timers::check_disks(size_t count) const {
  if (!by_intent || ride_out() >= kShortestCut || count >= 3) return {};
  return failure(
      "timers that ride out less than 5 s, such as quick, need three or more disks on independent "
      "arrays");
}

Result<> Timers::check() const {
  if (renew < kLeastRenew || renew > kMostFence) {
    return failure("the renewal interval must be from 0.5 s to an hour");
  }
  if (fence > kMostFence) return failure("the fence time must be at most an hour");
  if (drain < kDrain || drain > kMostDrain)
    return failure("the drain must be from 2 s to a minute");
  // A host needs time to find that a pulse was lost, and to send it again, before it expires.
  const Duration least_fence = renew + 4500ms + 2 * watchdog_least;
  if (fence < least_fence) {
    return failure("a renewal interval of {} s needs a fence time of at least {} s",
                   to_seconds(renew), to_seconds(least_fence));
  }
  if (watchdog_least < 1s || watchdog_most < watchdog_least ||
      expiry != expiry_for(fence, watchdog_least)) {
    return failure("the expiry and watchdog timeouts do not fit the fence time");
  }
  return {};
}

}  // namespace tenure
