#include "daemon/holders/old_sockets.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <string>
#include <unordered_set>
#include <utility>

#include "daemon/holders/networks.h"
#include "platform/clock.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kLeastRest = 100ms;

// The inode is the seventh word of a line.
uint64_t inode_in(std::string_view line) {
  for (int word = 0; word < 6; ++word)
    line.remove_prefix(std::min(line.size(), line.find_first_not_of(' ', line.find(' '))));
  uint64_t inode = 0;
  std::from_chars(line.data(), line.data() + line.size(), inode);
  return inode;
}

// Unset if it could not read them all.
std::optional<std::unordered_set<uint64_t>> list_sockets() try {
  std::unordered_set<uint64_t> inodes;
  const auto add_network = [&]() -> Result<> {
    // The list can skip a socket if another closes while it is read, so it is read twice.
    for (int reading = 0; reading < 2; ++reading) {
      std::ifstream sockets("/proc/thread-self/net/unix");
      for (std::string line; std::getline(sockets, line);) inodes.insert(inode_in(line));
      if (!sockets.eof()) return failure("cannot list Unix sockets");
    }
    return {};
  };
  return networks::visit_each(add_network) ? std::optional(std::move(inodes)) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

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
