#include "watchdog/line_socket.h"

#include <sys/socket.h>

#include <algorithm>

#include "platform/passed_file.h"

namespace tenure {

LineSocket::LineSocket(UnixSocket socket, std::function<void(std::string_view)> on_line,
                       std::function<void()> on_end)
    : socket_(std::move(socket)), on_line_(std::move(on_line)), on_end_(std::move(on_end)) {
  socket_.non_blocking(true);
  read();
}

void LineSocket::send(std::string_view line, int file) {
  std::string text(line.substr(0, kMostBytes - 1));
  std::ranges::replace(text, '\n', ' ');
  text += '\n';
  if (send_with_file(fd(), text, file, MSG_NOSIGNAL) == std::ssize(text)) return;
  // The pending read then reports the end, after the lines that the peer had already sent.
  shutdown(fd(), SHUT_RDWR);
}

void LineSocket::read() {
  socket_.async_wait(UnixSocket::wait_read, lifetime_.guard([this](asio::error_code error) {
    const bool open = !error && receive();
    if (!deliver_lines()) return;
    if (open && input_.size() < kMostBytes) return read();
    std::exchange(on_end_, {})();
  }));
}

bool LineSocket::receive() {
  std::string chunk(kMostBytes - input_.size(), '\0');
  const ssize_t count = receive_with_file(fd(), chunk, file_);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  input_.append(chunk, 0, count);
  return true;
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
