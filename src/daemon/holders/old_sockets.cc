#include "daemon/holders/old_sockets.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <string>
#include <unordered_set>
#include <utility>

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

// Returns false if it could not read them all.
bool list_sockets(std::unordered_set<uint64_t>& inodes) {
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) inodes.insert(inode_in(line));
  return sockets.eof();
}

}  // namespace

void OldSockets::await_closed(std::vector<uint64_t> inodes, std::function<void()> closed) {
  if (inodes.empty()) return closed();
  waiting_.push_back({std::move(inodes), std::move(closed)});
  next_look_.set(looked_ + kLeastRest);
}

void OldSockets::look() {
  std::unordered_set<uint64_t> open;
  // The list can skip a socket if another closes while it is read, so it is read twice.
  bool listed = true;
  for (int reading = 0; reading < 2; ++reading) listed &= list_sockets(open);
  const auto is_open = [&](uint64_t inode) { return open.contains(inode); };
  for (Waiter& waiter : std::exchange(waiting_, {})) {
    if (!listed || std::ranges::any_of(waiter.inodes, is_open)) {
      waiting_.push_back(std::move(waiter));
    } else {
      turns_.add(std::move(waiter.closed));
    }
  }
  looked_ = host_now();
  if (!waiting_.empty()) next_look_.set(looked_ + kLookEvery);
}

}  // namespace tenure
