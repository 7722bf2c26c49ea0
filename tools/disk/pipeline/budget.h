#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <unordered_map>

#include "disk/clock.h"
#include "disk/control/command.h"

namespace tenure::disk {

// Shares out an array's IOPS and MiB/s. Small and large requests wait in separate lanes, which get
// equal time, and connections take turns within a lane. A large request pays in slices, so a small
// one never waits for more than a slice of it.
class Budget {
 public:
  using Flow = uint64_t;  // A connection.
  using Grant = std::function<void(Instant)>;

  static constexpr uint32_t kSmallBytes = 32 << 10;
  static constexpr Span kBurst = 2ms;  // The most unused time that can be saved up.
  static constexpr Span kSlice = 250us;

  void set_rates(const Speed& speed, Instant now);

  // Pays for a request at once, if nobody waits and there is enough saved up.
  bool try_pay(uint32_t bytes, Instant now);
  void enqueue(Flow flow, uint32_t bytes, Grant grant);
  void forget(Flow flow);
  // Grants what can be paid for. Returns when to call again: Instant::max() if nobody waits.
  Instant grant_due(Instant now);

 private:
  struct Meter {
    double per_second = 0;
    Instant paid_until;

    Span cost(double units) const;
    Instant after_paying(double units, Instant now) const;
  };
  struct Claim {
    uint32_t unpaid_bytes;
    Grant grant;
  };
  struct Queue {
    Flow flow;
    std::deque<Claim> claims;
  };
  struct Lane {
    std::list<Queue> turns;
    std::unordered_map<Flow, std::list<Queue>::iterator> by_flow;
    Span used{};
  };

  Lane* next_lane();
  void pay_slice(Lane& lane, Instant now);

  Meter requests_;
  Meter bytes_;
  std::array<Lane, 2> lanes_;
  Span lane_clock_{};  // What the lane served last had used before. An idle lane saves nothing up.
};

}  // namespace tenure::disk
