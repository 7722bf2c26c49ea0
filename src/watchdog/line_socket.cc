#include "watchdog/line_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tenure {
namespace {

// Text, and room for exactly one descriptor: the kernel closes any more that come.
struct Message {
  explicit Message(std::string& text) : data{text.data(), text.size()} {}

  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

}  // namespace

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
  Message message(text);
  if (file >= 0) {
    cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
    *control = {CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), &file, sizeof file);
  } else {
    message.header.msg_controllen = 0;
  }
  if (sendmsg(fd(), &message.header, MSG_NOSIGNAL) == std::ssize(text)) return;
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
  Message message(chunk);
  const ssize_t count = recvmsg(fd(), &message.header, MSG_CMSG_CLOEXEC);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  input_.append(chunk, 0, count);
  if (const cmsghdr* const control = CMSG_FIRSTHDR(&message.header)) {
    int file = -1;
    std::memcpy(&file, CMSG_DATA(control), sizeof file);
    file_.reset(file);
  }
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
