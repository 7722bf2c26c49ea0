// The player's part in a handover.

#include <algorithm>

#include "lab/client/player.h"
#include "lab/os/clock.h"

namespace tenure::lab {

void Player::begin_handover(Order order) {
  Order not_held = order;
  not_held.kind = Order::Kind::kNotHeld;
  // A client may offer one share of a lease at a time.
  const auto on_offer = std::bind_front(&Player::offers_a_share, this);
  std::erase_if(not_held.leases, std::not_fn(on_offer));
  std::erase_if(order.leases, on_offer);
  std::ranges::move(holdings_.hand_over(std::move(order)), std::back_inserter(not_held.leases));
  if (!not_held.leases.empty()) tell_lab_(not_held);
}

// The receiver hears at once, so that its claim is written while the offer is.
void Player::offer(const Order& present) {
  if (*daemon_) expect_done((*daemon_)->offer(present.leases, on_done()));
  tell_lab_(present);
  for (size_t i = 0; i < present.leases.size(); ++i)
    offers_[present.leases[i]] = {present.generations[i], present.shared};
  run_at(io_, present.due + std::max<Duration>(present.wait, kOneAttempt),
         [this, present] { take_back(present); });
}

// Each lease has a call of its own, so that a release can cancel just that one.
void Player::take_back(const Order& present) {
  for (size_t i = 0; i < present.leases.size(); ++i) {
    if (!is_open(present.leases[i], present.generations[i])) continue;
    Order order = present;
    order.line = 0;
    order.leases = {present.leases[i]};
    order.generations = {present.generations[i]};
    order.wait = kWaitForever;
    if (!*daemon_) continue;
    const auto request = std::make_shared<Request>(Request{std::move(order), now()});
    if (const auto id = call(request, request->order.leases))
      offers_.at(present.leases[i]).take_back = *id;
  }
}

// Only a grant is recorded. One that crossed a release is released in its turn.
void Player::on_taken_back(const Request& request, LeaseResult& result) {
  const Order& order = request.order;
  if (!result.generation) {
    close_offers(order);
    return exit_if_stopped();
  }
  const bool wanted = is_open(order.leases[0], order.generations[0]);
  on_results(request, {&result, 1});
  if (!wanted) holdings_.end(order.leases);
}

void Player::report_taken(const Order& present, const std::vector<Grant>& grants) {
  if (present.line == 0 || grants.empty()) return;
  Order close{.kind = Order::Kind::kCloseOffer, .giver = present.giver};
  for (const Grant& grant : grants) {
    close.leases.push_back(grant.lease);
    close.generations.push_back(present.generations.at(
        std::ranges::find(present.leases, grant.lease) - present.leases.begin()));
  }
  tell_lab_(close);
}

bool Player::offers_a_share(const std::string& lease) const {
  const auto offer = offers_.find(lease);
  return offer != offers_.end() && offer->second.shared;
}

std::vector<std::string> Player::forget_offer(const std::string& lease) {
  const auto offer = offers_.extract(lease);
  std::vector due(offer ? offer.mapped().releases_due : 0, lease);
  return due;
}

bool Player::is_open(const std::string& lease, uint64_t generation) const {
  const auto offer = offers_.find(lease);
  return offer != offers_.end() && offer->second.generation == generation;
}

void Player::close_offers(const Order& order) {
  std::vector<std::string> closed;
  for (size_t i = 0; i < order.leases.size(); ++i) {
    const auto offer = offers_.find(order.leases[i]);
    if (offer == offers_.end()) continue;
    if (!order.generations.empty() && !is_open(order.leases[i], order.generations[i])) continue;
    if (*daemon_) (*daemon_)->cancel(offer->second.take_back);
    closed.push_back(order.leases[i]);
    std::ranges::move(forget_offer(order.leases[i]), std::back_inserter(closed));
  }
  if (!closed.empty()) release(std::move(closed));
}

}  // namespace tenure::lab
