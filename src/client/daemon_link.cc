#include "client/daemon_link.h"

#include <poll.h>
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

#include "client/lease_time.h"
#include "client/socket_calls.h"
#include "platform/passed_file.h"
#include "wire/commands.h"
#include "wire/door.h"

namespace tenure {
namespace {

// For room in the daemon's backlog, which any member of its group can keep full.
constexpr std::chrono::seconds kPatienceWithBacklog{10};
// Between attempts to reach a daemon that has gone.
constexpr std::chrono::milliseconds kShortestRest{5};
constexpr std::chrono::milliseconds kLongestRest{200};

constexpr const char* kWhoMayConnect = ". Only root and the socket's group may connect";

}  // namespace

// A daemon that restarted unnoticed must still hear of the last releases, and of the hang-up.
DaemonLink::~DaemonLink() {
  if (!epoll_ || getpid() != owner_) return;
  holds_ = [] { return false; };
  next_try_ = {};
  while (!ended_ && receive().value_or(std::nullopt)) {
  }
  // Children may have the socket, so closing it would not tell the daemon that no more will come.
  shutdown(socket_.get(), SHUT_WR);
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
  Result<> connected = connect(kPatienceWithBacklog);
  ended_ = !connected;
  // The process may change its directory before it has to connect again.
  std::error_code error;
  const std::string whole = std::filesystem::absolute(path, error);
  if (!error && whole.size() <= kMostBytes) path_ = whole;
  return connected;
}

Result<> DaemonLink::connect(std::chrono::seconds patience) {
  FileDescriptor socket = connect_to(path_, patience);
  const int error = errno;
  if (!socket) socket = find_door();
  errno = error;
  epoll_event event{.events = EPOLLIN};
  struct stat status{};
  socklen_t size = sizeof daemon_;
  if (!socket || fstat(socket.get(), &status) != 0 ||
      getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &daemon_, &size) != 0 ||
      getentropy(&hello_.door, sizeof hello_.door) != 0 ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event) != 0) {
    shut_out_ = errno == EACCES;
    return failure("cannot reach tenured at {}: {}{}", path_, std::strerror(errno),
                   shut_out_ ? kWhoMayConnect : "");
  }
  doors_.push_back(hello_.door);
  socket_ = std::move(socket);
  hello_.socket = status.st_ino;
  hello_.holds = holds_();
  wire::encode(hello_, output_);
  unanswered_.encode(lease_time(), output_);
  flush();
  return {};
}

// Anybody can listen at an abstract address, so it must be the same user as before.
FileDescriptor DaemonLink::find_door() const {
  for (const uint64_t door : doors_) {
    FileDescriptor socket = connect_to(wire::address_of_door(door), {});
    ucred listener{};
    socklen_t size = sizeof listener;
    if (socket && getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &listener, &size) == 0 &&
        listener.uid == daemon_.uid)
      return socket;
  }
  return FileDescriptor();
}

Result<> DaemonLink::send(const wire::Request& request) {
  const size_t before = output_.size();
  wire::encode(request, output_);
  if (output_.size() - before > wire::kMaxRequestBytes) {
    output_.resize(before);
    return failure("the request is over the limit of {} bytes", wire::kMaxRequestBytes);
  }
  // The next daemon must not refuse a command that the last one cannot have heard.
  if (pollfd event{socket_.get(), 0, 0};
      runs_at_most_once(request) && !last_heard_ && poll(&event, 1, 0) == 1)
    last_heard_ = unanswered_.last_id();
  unanswered_.add(request, std::string_view(output_).substr(before), lease_time());
  socket_ ? flush() : output_.clear();
  return {};
}

void DaemonLink::flush() {
  while (sent_ < output_.size()) {
    const ssize_t count = send_as(user_, socket_.get(), std::span(output_).subspan(sent_));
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
    if (reply && *reply) {
      unanswered_.note(**reply);
      doors_ = {hello_.door};
    }
    const auto* goodbye = reply && *reply ? std::get_if<wire::Goodbye>(&**reply) : nullptr;
    ended_ |= !reply || (goodbye != nullptr && !goodbye->up_to);
    if (goodbye != nullptr) settled_ = goodbye->up_to >= hello_.resent;
    if (!reply || *reply) return reply;

    std::array<char, 32 << 10> bytes;
    const ssize_t count = receive_with_file(socket_.get(), bytes, marks_);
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
  const wire::Id heard = std::exchange(last_heard_, {}).value_or(unanswered_.last_id());
  hello_.resent = std::exchange(settled_, false) ? 0 : heard;
  lost_ = lease_time();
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
  const Unanswered::Time now = lease_time();
  itimerspec timer{};
  if (now >= next_try_) {
    next_try_ = now + std::clamp<Unanswered::Time>((now - lost_) / 4, kShortestRest, kLongestRest);
    std::ignore = connect({});
  }
  if (!socket_) timer.it_value.tv_nsec = std::chrono::nanoseconds(next_try_ - now).count();
  timerfd_settime(retry_timer_.get(), 0, &timer, nullptr);
  const std::optional<wire::Id> overdue = socket_ ? std::nullopt : unanswered_.expire(lost_, now);
  if (!overdue) return std::nullopt;
  const std::string why = shut_out_
                              ? fmt::format("tenured at {} has restarted{}", path_, kWhoMayConnect)
                              : fmt::format("tenured has gone from {}, and is not back yet", path_);
  return wire::Done{*overdue, Error{ErrorCode::kDisconnected, why}};
}

}  // namespace tenure
