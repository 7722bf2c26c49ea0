#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "platform/alarm.h"

namespace tenure {

// A client's sockets to earlier daemons. Whoever has one is a holder, but nothing is left at this
// end to see the hang-up, so it is looked for in /proc/net/unix.
class OldSockets {
 public:
  explicit OldSockets(asio::io_context& io) : look_again_(io, [this] { look(); }) {}

  // Runs `closed`, perhaps at once, when no process has any of these inodes.
  void await_closed(std::vector<uint64_t> inodes, std::function<void()> closed);

 private:
  void look();

  std::vector<uint64_t> inodes_;
  std::function<void()> closed_;
  Alarm look_again_;
};

}  // namespace tenure
