#include "client/channel.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace tenure {
namespace {

// Above the descriptors that shell scripts redirect.
constexpr int kLowestDescriptor = 10;

// Children inherit it on purpose: a lease is held while any process has the socket.
FileDescriptor inheritable_socket() {
  const FileDescriptor low(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  return FileDescriptor(low ? fcntl(low.get(), F_DUPFD, kLowestDescriptor) : -1);
}

}  // namespace

Result<> Channel::open(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof address.sun_path) {
    return failure("the socket path must be 1 to {} bytes long", sizeof address.sun_path - 1);
  }
  path.copy(address.sun_path, path.size());

  socket_ = inheritable_socket();
  epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN};
  if (!socket_ || !epoll_ ||
      connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event) != 0) {
    return failure("cannot reach tenured at {}: {}", path, std::strerror(errno));
  }
  return {};
}

Result<> Channel::send(const wire::Request& request) {
  const size_t before = output_.size();
  wire::encode(request, output_);
  if (output_.size() - before > wire::kMaxRequestBytes) {
    output_.resize(before);
    return failure("the request is over the limit of {} bytes", wire::kMaxRequestBytes);
  }
  flush();
  return {};
}

void Channel::flush() {
  while (sent_ < output_.size()) {
    const ssize_t count =
        ::send(socket_.get(), &output_[sent_], output_.size() - sent_, MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 && errno != EPIPE) break;
    sent_ = count < 0 ? output_.size() : sent_ + count;
  }
  if (sent_ == output_.size()) {
    output_.clear();
    sent_ = 0;
  }
  if (watching_output_ != !output_.empty()) {
    watching_output_ = !output_.empty();
    epoll_event event{.events = watching_output_ ? EPOLLIN | EPOLLOUT : EPOLLIN};
    epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, socket_.get(), &event);
  }
}

Result<std::optional<wire::Reply>> Channel::receive() {
  flush();
  for (;;) {
    auto reply = input_.next();
    if (!reply || *reply) return reply;

    std::array<char, 32 << 10> bytes;
    const ssize_t count = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (count > 0) {
      input_.feed({bytes.data(), static_cast<size_t>(count)});
    } else if (count == 0) {
      return failure("tenured closed the connection");
    } else if (errno == EAGAIN) {
      return std::nullopt;
    } else if (errno != EINTR) {
      return failure("the connection to tenured broke: {}", std::strerror(errno));
    }
  }
}

}  // namespace tenure
