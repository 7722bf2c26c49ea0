#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "judge/files/history.h"

namespace tenure::lab {

// How long a handover with less wait than this is given for its one attempt.
inline constexpr Duration kOneAttempt = 100ms;

// What the lab tells a host's client, one a line. In a handover, clients send the next step back.
struct Order {
  enum class Kind : uint8_t {
    kConnect,  // The daemon listens.
    kAcquire,
    kCampaign,
    kRelease,
    kStop,        // Release all, and exit.
    kOffer,       // To the giver.
    kNotHeld,     // From the giver.
    kPresent,     // From the giver to the receiver.
    kCloseOffer,  // From the receiver to the giver.
  };

  Kind kind = Kind::kConnect;
  judge::Line line = 0;
  std::vector<std::string> leases;
  Duration due{};  // The event's time on the lab's clock. `wait` counts from it.
  Duration wait{};
  std::optional<Duration> hold;
  std::optional<Duration> write_every;
  judge::HostNumber giver = 0;
  std::vector<uint64_t> generations;  // Those offered, one for each lease.
  bool together = false;
  bool shared = false;

  bool operator==(const Order&) const = default;
};

// The order for an acquire, a campaign, a release or a handover.
Order order_for(const judge::Event& event, Duration due);

// Whether a step of a handover goes to the giver, rather than to the receiver.
inline bool for_giver(const Order& order) {
  return order.kind == Order::Kind::kOffer || order.kind == Order::Kind::kCloseOffer;
}

std::string encode(const Order& order);
Order decode_order(std::string_view line);

// A result of `order`, stamped now. The caller fills in the lease.
judge::ResultRecord result_of(const Order& order, judge::HostNumber host, judge::Boot boot,
                              judge::Outcome outcome);

}  // namespace tenure::lab
