#include "lab/client/order.h"

#include <nlohmann/json.hpp>

#include "lab/os/clock.h"
#include "tenure/types.h"

namespace tenure::lab {
namespace {

using nlohmann::json;

json from_length(std::optional<Duration> length) { return length ? json(length->count()) : json(); }

std::optional<Duration> to_length(const json& value) {
  if (value.is_null()) return std::nullopt;
  return Duration(value.get<int64_t>());
}

}  // namespace

Order order_for(const judge::Event& event, Duration due) {
  Order order{.kind = Order::Kind::kAcquire,
              .line = event.line,
              .leases = event.leases,
              .due = due,
              .wait = event.wait,
              .hold = event.hold,
              .write_every = event.write_every,
              .giver = event.from,
              .together = event.together,
              .shared = event.shared};
  if (event.action == judge::Action::kHandover) order.kind = Order::Kind::kOffer;
  if (event.action == judge::Action::kRelease) order.kind = Order::Kind::kRelease;
  if (event.action == judge::Action::kCampaign) {
    order.kind = Order::Kind::kCampaign;
    order.wait = kWaitForever;
  }
  return order;
}

std::string encode(const Order& order) {
  return json::array({order.kind, order.line, order.leases, order.due.count(), order.wait.count(),
                      from_length(order.hold), from_length(order.write_every), order.giver,
                      order.generations, order.together, order.shared})
      .dump();
}

Order decode_order(std::string_view line) {
  const json fields = json::parse(line);
  return {.kind = fields.at(0),
          .line = fields.at(1),
          .leases = fields.at(2),
          .due = *to_length(fields.at(3)),
          .wait = *to_length(fields.at(4)),
          .hold = to_length(fields.at(5)),
          .write_every = to_length(fields.at(6)),
          .giver = fields.at(7),
          .generations = fields.at(8),
          .together = fields.at(9),
          .shared = fields.at(10)};
}

judge::ResultRecord result_of(const Order& order, judge::HostNumber host, judge::Boot boot,
                              judge::Outcome outcome) {
  const Duration t = now();
  return {.t = t,
          .line = order.line,
          .asked = t,
          .host = host,
          .boot = boot,
          .outcome = outcome,
          .election = order.kind == Order::Kind::kCampaign,
          .shared = order.shared};
}

}  // namespace tenure::lab
