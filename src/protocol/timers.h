#pragma once

#include <algorithm>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace tenure {

// The least that a drain check lasts, unless the cluster is formatted for longer.
inline constexpr Duration kDrain = 2s;
inline constexpr Duration kMostDrain = 1min;
inline constexpr std::chrono::seconds kMostWatchdogTimeout = 21s;

// After an outage, the disks have this long to serve their backlog and two renewals.
inline constexpr Duration kTimeToRecover = 3s;

// How the disks store the times that can change.
using Tenths = std::chrono::duration<uint16_t, std::deci>;
constexpr Tenths in_tenths(Duration time) { return std::chrono::ceil<Tenths>(time); }

// What to add to a wait so that it is long enough by every clock. Clocks may differ by 0.1%, and
// this allows 0.25%.
constexpr Duration drift_allowance(Duration wait) { return wait / 400; }

// How long a renewal lasts, from when it was first sent.
struct Span {
  Duration expiry{};  // Until its host stops its holders.
  Duration fence{};   // Until its host has been reset.

  // How long an observer waits to be sure that those have passed on another host.
  Duration expiry_with_drift() const { return expiry + drift_allowance(expiry); }
  Duration fence_with_drift() const { return fence + drift_allowance(fence); }
  // A coarse watchdog resets its host well before the fence time, and the expiry must come first.
  Span on_a_chip(Duration shortest_reset) const;

  bool operator==(const Span&) const = default;
};

// What makes one host need a longer span than another, to ride out the same.
struct Equipment {
  Duration shortest_reset = 1s;  // Of its watchdog, after a feed.
  Duration reconnection_lag{};   // Of its slowest transport: see Disk.
};

// `expiry` and `fence` count from when the last renewal that a majority acknowledged was first
// sent.
struct Timers {
  Duration renew;
  Duration expiry;  // Holders are stopped.
  Duration fence;   // The host has been reset.
  std::chrono::seconds watchdog_most;
  std::chrono::seconds watchdog_least;
  Duration drain = kDrain;  // The least that a drain check lasts.
  // The operator chose what to ride out and not a fence time, so a host may take a longer span.
  bool by_intent = false;

  // "default", "fast", "patient" or "quick".
  static Result<Timers> profile(std::string_view name);
  static Result<Timers> riding_out(Duration outage, Duration renew = 1s);
  // The same fence time for every host, whatever each then rides out.
  static Result<Timers> custom(Duration renew, Duration fence);

  Result<> check() const;
  Result<> check_disks(size_t count) const;

  Span span() const { return {expiry, fence}; }
  Timers with(Span span) const;
  // With which a host so equipped rides out as much as any other.
  Span span_for(Equipment equipment) const;
  // A host's span from when it arms its watchdog, which is before it knows its equipment.
  Span claim_span() const;
  // The most that a host can need under these, whatever its equipment: see Cluster::fence_limit.
  Duration longest_fence() const;
  // The same, if these were changed to ride that out.
  Result<Duration> longest_fence_for(Duration outage) const;
  // Between a host's pulses, once write errors have cost it slots of its ring: see Pulses.
  static constexpr int kRationedPauses = 3;
  Duration rationed_pause() const { return drain > kDrain ? ride_out() / kRationedPauses : 0s; }
  // The longest loss of a majority of the disks that does not reset such a host.
  Duration ride_out(Equipment equipment = {}) const;

  // Whether a host's pulses take turns in two slots. Rarer ones all go to the first, and each is
  // then copied to another.
  bool alternates() const { return renew <= 1s; }
  // The time between the renewals of a host that needs a slow disk for its majority.
  Duration slow_renew() const {
    return alternates() ? std::max<Duration>(renew, expiry < 30s ? expiry / 10 : 5s) : renew;
  }
  // A host that renews on time writes its first slot at least this often, on any disk that keeps
  // up. Chores that need not follow every pulse go at this pace too.
  Duration refresh() const { return alternates() ? 2 * slow_renew() : renew; }
  // The longest interval that one slot of a ring can hide: see Pulses.
  Duration cover() const { return std::max(expiry / 3, renew) + 1s; }

  bool operator==(const Timers&) const = default;
};

// Timers::slow_renew, for the seconds that a status gives.
inline double slow_renew_s(double renew_s, double expiry_s) {
  return to_seconds(Timers{from_seconds(renew_s), from_seconds(expiry_s)}.slow_renew());
}

}  // namespace tenure
