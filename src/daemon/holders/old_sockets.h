#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "daemon/turns.h"
#include "platform/alarm.h"

namespace tenure {

// Clients' sockets to earlier daemons. Whoever has one is a holder, but nothing is left at this
// end to see the hang-up, so it is looked for in /proc/net/unix. That list can be long, so all who
// wait share each look.
class OldSockets {
 public:
  OldSockets(asio::io_context& io, Turns& turns)
      : turns_(turns), next_look_(io, [this] { look(); }) {}

  // Runs `closed`, perhaps at once, when no process has any of these inodes.
  void await_closed(std::vector<uint64_t> inodes, std::function<void()> closed);

 private:
  struct Waiter {
    std::vector<uint64_t> inodes;
    std::function<void()> closed;
  };

  void look();

  Turns& turns_;
  std::vector<Waiter> waiting_;
  Time looked_ = kLongAgo;
  Alarm next_look_;
};

}  // namespace tenure
