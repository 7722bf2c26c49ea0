#include "tenure/proxy.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "client/conversation.h"
#include "client/errors.h"

namespace tenure {
namespace {

using Action = wire::ForProcess::Action;
using Clock = std::chrono::steady_clock;

// Beyond the request's own wait.
constexpr std::chrono::seconds kPatience{30};

uint64_t on_wire(std::chrono::microseconds wait) {
  return std::clamp<std::chrono::microseconds>(wait, kNoWait, Proxy::kLongestWait).count();
}

Proxy::Holdings call(const std::string& socket_path, wire::ForProcess request) {
  if (auto counted = check_count(request.leases.size(), 0); !counted)
    return tl::make_unexpected(counted.error());
  Conversation conversation;
  if (const Result<> opened = conversation.open_unmarked(socket_path); !opened)
    return fail(ErrorCode::kDisconnected, "{}", opened.error());

  const auto deadline = Clock::now() + std::chrono::microseconds(request.wait_us) + kPatience;
  std::optional<Expected<wire::ProcessHoldings>> answer;
  request.asker = getpid();
  const auto asked = conversation.ask<wire::ProcessHoldings>(
      std::move(request), [&](auto given) { answer = std::move(given); });
  if (!asked) return tl::make_unexpected(asked.error());
  while (!answer) {
    if (Clock::now() >= deadline)
      return fail(ErrorCode::kTimeout, "tenured has not finished after {} s", kPatience.count());
    pollfd readable{conversation.fd(), POLLIN, 0};
    poll(&readable, 1, 1000);
    conversation.dispatch();  // An error reaches the callback.
  }
  return std::move(*answer).map([](auto&& reply) { return std::move(reply.holdings); });
}

}  // namespace

Proxy::Holdings Proxy::list() const {
  return call(socket_path_, {.pid = pid_, .action = Action::kList});
}

Proxy::Holdings Proxy::hold(std::vector<LeaseRequest> leases,
                            std::chrono::microseconds wait) const {
  return call(socket_path_, {.pid = pid_,
                             .action = Action::kHold,
                             .leases = std::move(leases),
                             .wait_us = on_wire(wait)});
}

Proxy::Holdings Proxy::add(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const {
  return call(
      socket_path_,
      {.pid = pid_, .action = Action::kAdd, .leases = std::move(leases), .wait_us = on_wire(wait)});
}

Proxy::Holdings Proxy::offer_all() const {
  return call(socket_path_, {.pid = pid_, .action = Action::kOfferAll});
}

Proxy::Holdings Proxy::release(const std::vector<std::string>& leases) const {
  wire::ForProcess request{.pid = pid_, .action = Action::kRelease};
  for (const std::string& lease : leases) request.leases.push_back({lease});
  return call(socket_path_, std::move(request));
}

}  // namespace tenure
