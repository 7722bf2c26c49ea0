#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>

#include "platform/alarm.h"
#include "platform/lifetime.h"

namespace tenure {

// Finds the end of a network cut sooner than TCP does. Both ends double their wait after each lost
// packet, so a connection can stay silent for as long again as the cut lasted. Once this one has
// backed off, the watch dials the server again and again, and sends nothing.
//
// A stalled server's kernel still acknowledges, so a stall never looks like a cut.
class CutWatch {
 public:
  // `outlasted` runs if the server's machine answers while `socket` is still silent. It may destroy
  // the watch.
  CutWatch(asio::io_context& io, int socket, std::function<void()> outlasted);

  void on_request();
  // `more` says whether other requests are unanswered.
  void on_answer(bool more);

 private:
  void check();
  bool has_backed_off() const;
  void dial();

  int socket_;
  std::function<void()> outlasted_;
  bool waiting_ = false;  // For an answer.
  // It holds until an answer comes: our own packets may get through while the server still waits.
  bool cut_ = false;
  uint64_t dials_ = 0;
  asio::ip::tcp::socket scout_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace tenure
