#pragma once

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

  UnixSocket socket_;
  std::function<void(std::string_view)> on_line_;
  std::function<void()> on_end_;
  std::shared_ptr<std::string> input_ = std::make_shared<std::string>();
  Lifetime lifetime_;
};

}  // namespace tenure
