#include "protocol/timers.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kLeastRenew = 500ms;
constexpr Duration kMostFence = 1h;

// The feeder's last feed leaves room for two timeouts.
constexpr Duration expiry_for(Duration fence, std::chrono::seconds least) {
  return fence - 2 * least;
}

}  // namespace

Result<Timers> Timers::profile(std::string_view name) {
  if (name == "default") return Timers{1s, 34s, 36s, 11s, 1s};
  if (name == "fast") return Timers{1s, 20s, 24s, 7s, 2s};
  if (name == "patient") return Timers{1s, 79s, 81s, 21s, 1s};
  return failure("unknown timer profile \"{}\": use default, fast or patient", name);
}

Result<Timers> Timers::custom(Duration renew, Duration fence) {
  Timers timers{.renew = renew, .fence = fence};
  timers.watchdog_least = fence < 30s ? 2s : timers.alternates() ? 1s : 3s;
  timers.expiry = expiry_for(fence, timers.watchdog_least);
  timers.watchdog_most = std::clamp(std::chrono::floor<std::chrono::seconds>((fence - renew) / 3),
                                    timers.watchdog_least, std::chrono::seconds(21));
  return timers.check().map([&] { return timers; });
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
