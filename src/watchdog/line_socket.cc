#include "watchdog/line_socket.h"

#include <algorithm>

namespace tenure {

LineSocket::LineSocket(UnixSocket socket, std::function<void(std::string_view)> on_line,
                       std::function<void()> on_end)
    : socket_(std::move(socket)), on_line_(std::move(on_line)), on_end_(std::move(on_end)) {
  socket_.non_blocking(true);
  read();
}

void LineSocket::send(std::string_view line) {
  std::string text(line.substr(0, kMostBytes - 1));
  std::ranges::replace(text, '\n', ' ');
  text += '\n';
  asio::error_code error;
  if (socket_.write_some(asio::buffer(text), error) == text.size()) return;
  // The pending read then reports the end, after the lines that the peer had already sent.
  socket_.shutdown(UnixSocket::shutdown_both, error);
}

// Not async_read_until, whose inner steps would touch a socket that has been destroyed.
void LineSocket::read() {
  socket_.async_read_some(asio::buffer(chunk_.data(), kMostBytes - input_.size()),
                          lifetime_.guard([this](asio::error_code error, size_t bytes) {
                            input_.append(chunk_.data(), bytes);
                            if (!deliver_lines()) return;
                            if (!error && input_.size() < kMostBytes) return read();
                            std::exchange(on_end_, {})();
                          }));
}

bool LineSocket::deliver_lines() {
  const auto self = lifetime_.watch();
  const auto on_line = on_line_;
  for (size_t end = input_.find('\n'); end != std::string::npos; end = input_.find('\n')) {
    const std::string line = input_.substr(0, end);
    input_.erase(0, end + 1);
    on_line(line);
    if (self.expired()) return false;
  }
  return true;
}

}  // namespace tenure
