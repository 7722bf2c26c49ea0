#pragma once

#include <array>
#include <functional>
#include <string>
#include <string_view>

#include "platform/lifetime.h"
#include "platform/unix_socket.h"

namespace tenure {

// Short lines of text, both ways, without ever blocking. Its handlers may destroy it.
class LineSocket {
 public:
  static constexpr size_t kMostBytes = 512;

  // `on_end` runs when the peer leaves, sends an overlong line, or has stopped reading.
  LineSocket(UnixSocket socket, std::function<void(std::string_view)> on_line,
             std::function<void()> on_end);

  void send(std::string_view line);

 private:
  void read();
  // Returns false if a handler destroyed this.
  bool deliver_lines();

  UnixSocket socket_;
  std::function<void(std::string_view)> on_line_;
  std::function<void()> on_end_;
  std::array<char, kMostBytes> chunk_{};
  std::string input_;
  Lifetime lifetime_;
};

}  // namespace tenure
