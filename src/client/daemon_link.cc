#include "client/daemon_link.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "platform/clock.h"

namespace tenure {
namespace {

// Above the descriptors that shell scripts redirect.
constexpr int kLowestDescriptor = 10;
// Between attempts to reach a daemon that has gone.
constexpr std::chrono::milliseconds kShortestRest{5};
constexpr std::chrono::milliseconds kLongestRest{200};

// Children inherit it on purpose: a lease is held while any process has the socket.
FileDescriptor inheritable_socket() {
  const FileDescriptor low(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  return FileDescriptor(low ? fcntl(low.get(), F_DUPFD, kLowestDescriptor) : -1);
}

}  // namespace

// A daemon that restarted unnoticed must still hear of the last releases, and of the hang-up.
DaemonLink::~DaemonLink() {
  if (!epoll_ || getpid() != owner_) return;
  holds_ = [] { return false; };
  next_try_ = {};
  while (!ended_ && receive().value_or(std::nullopt)) {
  }
}

Result<> DaemonLink::open(const std::string& path, std::function<bool()> holds) {
  constexpr size_t kMostBytes = sizeof(sockaddr_un::sun_path) - 1;
  if (path.empty() || path.size() > kMostBytes)
    return failure("the socket path must be 1 to {} bytes long", kMostBytes);
  path_ = path;
  holds_ = std::move(holds);
  epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll_ || getentropy(&hello_.token, sizeof hello_.token) != 0)
    return failure("cannot make a client: {}", std::strerror(errno));
  Result<> connected = connect();
  ended_ = !connected;
  // The process may change its directory before it has to connect again.
  std::error_code error;
  const std::string whole = std::filesystem::absolute(path, error);
  if (!error && whole.size() <= kMostBytes) path_ = whole;
  return connected;
}

Result<> DaemonLink::connect() {
  sockaddr_un address{.sun_family = AF_UNIX};
  path_.copy(address.sun_path, path_.size());
  FileDescriptor socket = inheritable_socket();
  epoll_event event{.events = EPOLLIN};
  struct stat status{};
  if (!socket || fstat(socket.get(), &status) != 0 ||
      ::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event) != 0) {
    return failure("cannot reach tenured at {}: {}{}", path_, std::strerror(errno),
                   errno == EACCES ? ". Only root and the socket's group may connect" : "");
  }
  socket_ = std::move(socket);
  hello_.socket = status.st_ino;
  hello_.holds = holds_();
  wire::encode(hello_, output_);
  unanswered_.encode(boot_time(), output_);
  flush();
  return {};
}

Result<> DaemonLink::send(const wire::Request& request) {
  const size_t before = output_.size();
  wire::encode(request, output_);
  if (output_.size() - before > wire::kMaxRequestBytes) {
    output_.resize(before);
    return failure("the request is over the limit of {} bytes", wire::kMaxRequestBytes);
  }
  unanswered_.add(request, std::string_view(output_).substr(before), boot_time());
  socket_ ? flush() : output_.clear();
  return {};
}

void DaemonLink::flush() {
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

Result<std::optional<wire::Reply>> DaemonLink::receive() {
  for (;;) {
    if (!socket_) {
      if (auto reply = await_daemon(); !socket_) return reply;
    }
    flush();
    auto reply = input_.next();
    if (reply && *reply) unanswered_.note(**reply);
    ended_ |= !reply || (*reply && std::holds_alternative<wire::Goodbye>(**reply));
    if (!reply || *reply) return reply;

    std::array<char, 32 << 10> bytes;
    const ssize_t count = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (count > 0) {
      input_.feed({bytes.data(), static_cast<size_t>(count)});
    } else if (count < 0 && errno == EAGAIN) {
      return std::nullopt;
    } else if (count == 0 || errno != EINTR) {
      if (const Result<> waits = lose_daemon(); !waits) return failure("{}", waits.error());
    }
  }
}

Result<> DaemonLink::lose_daemon() {
  // Children may keep the socket open, so closing it would not end its events.
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  socket_.reset();
  input_ = {};
  output_.clear();
  sent_ = 0;
  watching_output_ = false;
  hello_.resent = unanswered_.last_id();
  lost_ = boot_time();
  if (retry_timer_) return {};
  retry_timer_.reset(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  epoll_event event{.events = EPOLLIN};
  if (retry_timer_ && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, retry_timer_.get(), &event) == 0)
    return {};
  ended_ = true;
  return failure("tenured has gone, and cannot be waited for: {}", std::strerror(errno));
}

// Setting the timer also clears it.
std::optional<wire::Reply> DaemonLink::await_daemon() {
  const Unanswered::Time now = boot_time();
  itimerspec timer{};
  if (now >= next_try_) {
    next_try_ = now + std::clamp<Unanswered::Time>((now - lost_) / 4, kShortestRest, kLongestRest);
    std::ignore = connect();
  }
  if (!socket_) timer.it_value.tv_nsec = std::chrono::nanoseconds(next_try_ - now).count();
  timerfd_settime(retry_timer_.get(), 0, &timer, nullptr);
  const std::optional<wire::Id> overdue = socket_ ? std::nullopt : unanswered_.expire(lost_, now);
  if (!overdue) return std::nullopt;
  return wire::Done{*overdue,
                    Error{ErrorCode::kDisconnected,
                          fmt::format("tenured has gone from {}, and is not back yet", path_)}};
}

}  // namespace tenure
