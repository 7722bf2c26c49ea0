#include "lab/cluster/handovers.h"

#include "lab/os/clock.h"

namespace tenure::lab {

void Handovers::start(const judge::Event& event, Duration due) {
  const Order order = order_for(event, due);
  open_[event.line] = {order, find_(event.to), {event.leases.begin(), event.leases.end()}};
  run_at(bench_.io, due + std::max(event.wait, kOneAttempt), [this, line = event.line] {
    const auto entry = open_.extract(line);
    if (!entry) return;
    const Open& open = entry.mapped();
    fail(open, std::vector(open.untold.begin(), open.untold.end()), judge::Outcome::kTimeout,
         "the giver made no offer in time");
  });
  tell_giver(order);
}

void Handovers::relay(Order order) {
  for_giver(order) ? tell_giver(std::move(order)) : tell_receiver(order);
}

void Handovers::tell_giver(Order order) {
  if (send_away_(order)) return;
  if (Host* giver = find_(order.giver)) return giver->send(order, encode(order));
  if (std::exchange(order.kind, Order::Kind::kNotHeld) == Order::Kind::kOffer) tell_receiver(order);
}

void Handovers::tell_receiver(const Order& order) {
  if (send_away_(order)) return;
  const auto entry = open_.find(order.line);
  if (entry == open_.end()) return;
  Open& open = entry->second;
  for (const std::string& lease : order.leases) open.untold.erase(lease);
  if (order.kind == Order::Kind::kNotHeld) {
    fail(open, order.leases, judge::Outcome::kSkipped, "the giver does not hold it");
  } else if (open.receiver->up()) {
    open.receiver->send(order, encode(order));
  }
  if (open.untold.empty()) open_.erase(entry);
}

// A receiver that has gone down has no results.
void Handovers::fail(const Open& open, std::span<const std::string> leases, judge::Outcome outcome,
                     std::string reason) {
  if (!open.receiver->up()) return;
  auto result = result_of(open.order, open.receiver->number(), open.receiver->boot(), outcome);
  result.reason = std::move(reason);
  bench_.records.refuse(std::move(result), leases);
}

}  // namespace tenure::lab
