#include "daemon/old_sockets.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <string>

#include "platform/clock.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 1s;

// The inode is the seventh word of a line.
uint64_t inode_in(std::string_view line) {
  for (int word = 0; word < 6; ++word)
    line.remove_prefix(std::min(line.size(), line.find_first_not_of(' ', line.find(' '))));
  uint64_t inode = 0;
  std::from_chars(line.data(), line.data() + line.size(), inode);
  return inode;
}

bool any_may_be_open(const std::vector<uint64_t>& inodes) {
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    if (std::ranges::count(inodes, inode_in(line)) > 0) return true;
  }
  return !sockets.eof();
}

}  // namespace

void OldSockets::await_closed(std::vector<uint64_t> inodes, std::function<void()> closed) {
  inodes_ = std::move(inodes);
  closed_ = std::move(closed);
  look();
}

// The list can skip a socket if another closes while it is read, so it is read twice.
void OldSockets::look() {
  for (int reading = 0; reading < 2 && !inodes_.empty(); ++reading) {
    if (any_may_be_open(inodes_)) return look_again_.set(host_now() + kLookEvery);
  }
  closed_();
}

}  // namespace tenure
