#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "platform/file_descriptor.h"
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

  // The peer gets a copy of `file`, if there is one.
  void send(std::string_view line, int file = -1);
  // The last file that came, with the line being handled or before it.
  FileDescriptor take_file() { return std::move(file_); }
  int fd() { return socket_.native_handle(); }

 private:
  void read();
  // Returns false at the end of the input.
  bool receive();
  // Returns false if a handler destroyed this.
  bool deliver_lines();

  UnixSocket socket_;
  std::function<void(std::string_view)> on_line_;
  std::function<void()> on_end_;
  std::string input_;
  FileDescriptor file_;
  Lifetime lifetime_;
};

}  // namespace tenure
