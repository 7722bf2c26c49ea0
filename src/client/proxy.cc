#include "tenure/proxy.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "client/account.h"
#include "client/conversation.h"
#include "client/errors.h"
#include "client/locations.h"
#include "wire/mark.h"

namespace tenure {
namespace {

using Action = wire::ForProcess::Action;
using Clock = std::chrono::steady_clock;

// Beyond the request's own wait.
constexpr std::chrono::seconds kPatience{30};
// A call that lasts longer asks whether the cluster's drain is above the default, kDrain. It may
// wait for a few such checks.
constexpr std::chrono::seconds kUsualCall{10};
constexpr std::chrono::seconds kDrain{2};
constexpr int kMostDrains = 3;

uint64_t on_wire(std::chrono::microseconds wait) {
  return std::clamp<std::chrono::microseconds>(wait, kNoWait, Proxy::kLongestWait).count();
}

template <typename Answer>
Expected<Answer> call(const std::string& socket_path, wire::ForProcess request) {
  if (auto counted = check_count(request.leases.size(), 0); !counted)
    return tl::make_unexpected(counted.error());
  Conversation conversation;
  if (const Result<> opened = conversation.open_unmarked(socket_path); !opened)
    return fail(ErrorCode::kDisconnected, "{}", opened.error());

  const auto began = Clock::now();
  const auto usual_deadline = began + std::chrono::microseconds(request.wait_us) + kPatience;
  auto deadline = usual_deadline;
  auto look_at_drain = began + kUsualCall;
  const auto allow_for_drain = [&](const Expected<wire::StatusReply>& reply) {
    if (!reply || !reply->status.timers) return;
    const std::chrono::duration<double> drain(reply->status.timers->drain_s);
    deadline = usual_deadline + kMostDrains * std::chrono::ceil<Clock::duration>(drain - kDrain);
  };
  std::optional<Expected<Answer>> answer;
  request.asker = getpid();
  if (request.pid > 0 && !request.leases.empty() && request.action != Action::kRelease) {
    // A guest that runs already is safer with its leases than without.
    if (const Result<> marked = wire::give_own_mark(request.pid); !marked && !request.is_admitted) {
      const Expected<std::vector<Holding>> held = Proxy(request.pid, socket_path).list();
      if (!held) return tl::make_unexpected(held.error());
      if (held->empty()) return fail(ErrorCode::kRefused, "{}", marked.error());
    }
  }
  if (request.images.empty()) request.images = locate_devices(request.leases);
  const auto asked =
      conversation.ask<Answer>(std::move(request), [&](auto given) { answer = std::move(given); });
  if (!asked) return tl::make_unexpected(asked.error());
  while (!answer) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (left.count() <= 0)
      return fail(ErrorCode::kTimeout, "tenured has not finished after {} s", kPatience.count());
    if (Clock::now() >= look_at_drain) {
      look_at_drain = Clock::time_point::max();
      // With no name, a status costs the daemon more.
      (void)conversation.ask<wire::StatusReply>(wire::AskStatus{0, {"drain"}}, allow_for_drain);
    }
    pollfd readable{conversation.fd(), POLLIN, 0};
    poll(&readable, 1, static_cast<int>(std::min<decltype(left)>(left, kUsualCall).count()));
    conversation.dispatch();  // An error reaches the callback.
  }
  return std::move(*answer);
}

Expected<> change(const std::string& socket_path, wire::ForProcess request) {
  return call<wire::Done>(socket_path, std::move(request)).map([](auto&&) {});
}

Expected<> release_picks(const std::string& socket_path, pid_t pid, const Picks& picks) {
  if (auto paired = check_generations(picks); !paired) return paired;
  wire::ForProcess request{.pid = pid, .action = Action::kRelease};
  for (size_t i = 0; i < picks.names.size(); ++i) {
    if (auto named = check_lease(picks.names[i]); !named) return named;
    const uint64_t generation = picks.generations ? (*picks.generations)[i] : 0;
    // No grant has generation 0, but the daemon would take it for any.
    if (picks.generations && generation == 0) continue;
    request.leases.push_back({.name = std::string(picks.names[i]), .presents = generation});
  }
  return change(socket_path, std::move(request));
}

std::vector<LeaseRequest> named(const std::vector<std::string>& names) {
  std::vector<LeaseRequest> leases;
  leases.reserve(names.size());
  for (const std::string& name : names) leases.push_back({.name = name});
  return leases;
}

}  // namespace

Expected<std::vector<Holding>> Proxy::list() const {
  return call<wire::ProcessHoldings>(socket_path_, {.pid = pid_, .action = Action::kList})
      .map([](auto&& reply) { return std::move(reply.holdings); });
}

Proxy Proxy::admitted() const {
  Proxy copy = *this;
  copy.is_admitted_ = true;
  return copy;
}

Proxy Proxy::for_guest(std::string lease) const {
  Proxy copy = *this;
  copy.guest_ = std::move(lease);
  return copy;
}

Proxy Proxy::handing_on() const {
  Proxy copy = *this;
  copy.hands_on_ = true;
  return copy;
}

Proxy Proxy::bringing(Definition definition) const {
  Proxy copy = *this;
  copy.definition_ = std::move(definition);
  return copy;
}

Expected<> Proxy::hold(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const {
  auto files = hands_on_ ? std::vector<wire::Located>() : locate_files(leases);
  return change(socket_path_, {.pid = pid_,
                               .action = Action::kHold,
                               .leases = std::move(leases),
                               .wait_us = on_wire(wait),
                               .is_admitted = is_admitted_,
                               .guest = guest_,
                               .files = std::move(files)});
}

Expected<> Proxy::add(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const {
  auto files = hands_on_ ? std::vector<wire::Located>() : locate_files(leases);
  return change(socket_path_, {.pid = pid_,
                               .action = Action::kAdd,
                               .leases = std::move(leases),
                               .wait_us = on_wire(wait),
                               .is_admitted = is_admitted_,
                               .files = std::move(files)});
}

Expected<> Proxy::offer_all() const {
  return change(socket_path_, {.pid = pid_, .action = Action::kOfferAll});
}

Expected<> Proxy::offer_all_listed() const {
  return change(socket_path_, {.pid = pid_, .action = Action::kOfferAll, .stays_listed = true});
}

Expected<> Proxy::unlist_offers() const {
  return change(socket_path_, {.pid = pid_, .action = Action::kUnlistOffers});
}

Expected<> Proxy::reserve(const std::vector<std::string>& leases) const {
  return change(
      socket_path_,
      {.pid = pid_, .action = Action::kReserve, .leases = named(leases), .guest = guest_});
}

Expected<> Proxy::prepare_to_leave(const std::vector<std::string>& images,
                                   std::chrono::microseconds wait) const {
  return change(socket_path_, {.pid = pid_,
                               .action = Action::kPrepareToLeave,
                               .wait_us = on_wire(wait),
                               .images = locate_paths(images)});
}

Expected<> Proxy::take_over(std::vector<LeaseRequest> leases,
                            std::chrono::microseconds wait) const {
  auto files = hands_on_ ? std::vector<wire::Located>() : locate_files(leases);
  return change(socket_path_, {.pid = pid_,
                               .action = Action::kTakeOver,
                               .leases = std::move(leases),
                               .wait_us = on_wire(wait),
                               .is_admitted = is_admitted_,
                               .definition = definition_,
                               .files = std::move(files)});
}

Expected<> Proxy::take_back(std::chrono::microseconds wait) const {
  return change(socket_path_, {.pid = pid_, .action = Action::kTakeBack, .wait_us = on_wire(wait)});
}

Expected<> Proxy::release(const std::vector<std::string>& leases) const {
  return release_picks(socket_path_, pid_, {views_of(leases)});
}

Expected<> Proxy::release(const std::vector<std::string>& leases,
                          const Generations& generations) const {
  return release_picks(socket_path_, pid_, {views_of(leases), generations});
}

Expected<std::vector<std::string>> Account::all_in_use(const std::string& socket_path) {
  return Account("", socket_path).list().map([](const std::vector<Holding>& listed) {
    std::vector<std::string> names;
    std::ranges::transform(listed, std::back_inserter(names), &Holding::name);
    return names;
  });
}

Expected<std::vector<Holding>> Account::list() const {
  return call<wire::ProcessHoldings>(socket_path_, {.action = Action::kList, .account = name_})
      .map([](auto&& reply) { return std::move(reply.holdings); });
}

Expected<> Account::hold(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const {
  return change(socket_path_, {.action = Action::kHold,
                               .leases = std::move(leases),
                               .wait_us = on_wire(wait),
                               .account = name_});
}

Expected<> Account::hold_admitted(std::vector<LeaseRequest> leases,
                                  std::chrono::microseconds wait) const {
  return change(socket_path_, {.action = Action::kHold,
                               .leases = std::move(leases),
                               .wait_us = on_wire(wait),
                               .account = name_,
                               .is_admitted = true});
}

Expected<> Account::release(const std::vector<std::string>& leases) const {
  return change(socket_path_,
                {.action = Action::kRelease, .leases = named(leases), .account = name_});
}

Expected<> Account::give_back(const std::vector<std::string>& leases) const {
  return change(socket_path_,
                {.action = Action::kGiveBack, .leases = named(leases), .account = name_});
}

}  // namespace tenure
