#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <unordered_set>
#include <vector>

#include "base/result.h"
#include "daemon/turns.h"
#include "platform/alarm.h"
#include "platform/io_threads.h"

namespace tenure {

// Clients' sockets to earlier daemons. Whoever has one is a holder, but nothing is left at this
// end to see the hang-up, so it is looked for among each network namespace's sockets. Those
// lists can be long, so all who wait share each look.
class OldSockets {
 public:
  OldSockets(asio::io_context& io, Turns& turns, IoThreads& threads)
      : turns_(turns), threads_(threads), next_look_(io, [this] { look(); }) {}

  static Result<> check_visible();

  // Runs `closed`, perhaps at once, when no process has any of these inodes.
  void await_closed(std::vector<uint64_t> inodes, std::function<void()> closed);

 private:
  struct Waiter {
    std::vector<uint64_t> inodes;
    std::function<void()> closed;
  };

  using Inodes = std::unordered_set<uint64_t>;

  void look();
  void judge(const std::optional<Inodes>& open);

  Turns& turns_;
  IoThreads& threads_;
  std::vector<Waiter> waiting_;
  std::vector<Waiter> looked_for_;  // By the look that is under way.
  Time looked_ = kLongAgo;
  Alarm next_look_;
};

}  // namespace tenure
