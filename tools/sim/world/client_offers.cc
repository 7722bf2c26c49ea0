// The giver's side of a handover.

#include <algorithm>

#include "sim/world/clients.h"

namespace tenure::sim {
namespace {

constexpr Duration kLongestTakeBack = 1000h;

}  // namespace

void Clients::offer(const std::string& lease, OnOffer offered) {
  process_.run([this, lease, offered = std::move(offered)] {
    Holding* holding = active(lease);
    // These clients keep track of one offer for each lease.
    const bool offers_a_share = (offers_.contains(lease) && offers_.at(lease).ask.shared) ||
                                std::ranges::any_of(holdings_, [&](const auto& held) {
                                  return held.first == lease && held.second.on_offer;
                                });
    if (holding == nullptr || offers_a_share) return offered({});
    holding->on_offer = offered;
    finish(holding->number);
  });
}

// The offer is on its way to the daemon when the receivers hear of it.
void Clients::send_offer(Holding holding) {
  const std::string lease = holding.ask.lease;
  context_.trace("host {} offers {}, generation {}", name_.host, lease, holding.generation);
  Ask& ask = holding.ask;
  ask.presents = holding.generation;
  ask.done = {};
  ask.only_grants = false;
  offers_.insert_or_assign(lease, Offer{ask});
  const auto act = [this, lease, clean = holding.is_leaving] { daemon_->offer(lease, clean); };
  tell({.lease = lease, .held = -1, .offered = 1, .act = act});
  holding.on_offer(ask);
}

void Clients::take_back(const std::string& lease, Generation generation) {
  process_.run([this, lease, generation] {
    const auto offer = offers_.find(lease);
    if (offer == offers_.end() || offer->second.ask.presents != generation) return;
    if (pending_.contains(offer->second.take_back)) return;
    Ask ask = offer->second.ask;
    ask.wait = kLongestTakeBack;
    ask.line = 0;
    ask.only_grants = true;
    ask.done = [this, lease, generation](const AcquireResult&) { close_offer(lease, generation); };
    offer->second.take_back = acquire(std::move(ask));
  });
}

void Clients::close_offer(const std::string& lease, std::optional<Generation> generation) {
  process_.run([this, lease, generation] {
    const auto found = offers_.find(lease);
    if (found == offers_.end()) return;
    const Generation offered = found->second.ask.presents;
    if (generation.value_or(offered) != offered) return;
    cancel(offers_.extract(found).mapped().take_back);
    context_.trace("host {} closes its offer of {}, generation {}", name_.host, lease, offered);
    releasing_.insert(lease);
    const auto act = [this, lease, offered] {
      daemon_->close_offer(lease, offered, [this, lease] { releasing_.extract(lease); });
    };
    tell({.lease = lease, .offered = -1, .act = act});
  });
}

}  // namespace tenure::sim
