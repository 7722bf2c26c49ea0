#include "daemon/holders/old_sockets.h"

#include <libmnl/libmnl.h>
#include <linux/unix_diag.h>

#include <algorithm>
#include <cstring>
#include <unordered_set>
#include <utility>

#include "daemon/holders/networks.h"
#include "daemon/holders/socket_diag.h"
#include "platform/clock.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kLeastRest = 100ms;

// /proc/net/unix would not do: a socket's name can pass for a line of it.
Result<> add_sockets(std::unordered_set<uint64_t>& inodes) {
  constexpr uint32_t kConnected = 1 << 1;
  constexpr uint32_t kClosed = 1 << 7;
  const unix_diag_req request{.sdiag_family = AF_UNIX, .udiag_states = kConnected | kClosed};
  const auto add = [&](const nlmsghdr& message) {
    inodes.insert(static_cast<const unix_diag_msg*>(mnl_nlmsg_get_payload(&message))->udiag_ino);
  };
  if (socket_diag::list(std::as_bytes(std::span(&request, 1)), add)) return {};
  return failure("cannot list this host's Unix sockets, for which it needs unix_diag: {}",
                 std::strerror(errno));
}

// Unset if it could not read them all.
std::optional<std::unordered_set<uint64_t>> list_sockets() try {
  std::unordered_set<uint64_t> inodes;
  // The list can skip a socket if another closes while it is read, so it is read twice.
  const auto add_network = [&] {
    return add_sockets(inodes).and_then([&] { return add_sockets(inodes); });
  };
  return networks::visit_each(add_network) ? std::optional(std::move(inodes)) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

Result<> OldSockets::check_visible() {
  Inodes inodes;
  return add_sockets(inodes);
}

void OldSockets::await_closed(std::vector<uint64_t> inodes, std::function<void()> closed) {
  if (inodes.empty()) return closed();
  waiting_.push_back({std::move(inodes), std::move(closed)});
  if (looked_for_.empty()) next_look_.set(looked_ + kLeastRest);
}

void OldSockets::look() {
  looked_for_.swap(waiting_);
  threads_.run(IoThreads::Turn::kLater,
               [this] { return [this, open = list_sockets()] { judge(open); }; });
}

void OldSockets::judge(const std::optional<Inodes>& open) {
  const bool newcomers = !waiting_.empty();
  const auto is_open = [&](uint64_t inode) { return open->contains(inode); };
  for (Waiter& waiter : std::exchange(looked_for_, {})) {
    if (!open || std::ranges::any_of(waiter.inodes, is_open)) {
      waiting_.push_back(std::move(waiter));
    } else {
      turns_.add(std::move(waiter.closed));
    }
  }
  looked_ = host_now();
  if (!waiting_.empty()) next_look_.set(looked_ + (newcomers ? kLeastRest : kLookEvery));
}

}  // namespace tenure
