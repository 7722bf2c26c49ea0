#include "daemon/sessions/client_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

namespace tenure {
namespace {

bool may_hold_descriptors(int socket) {
  int unread = 0;
  if (ioctl(socket, FIONREAD, &unread) == 0 && unread == 0) return false;
  std::ifstream lines(fmt::format("/proc/self/fdinfo/{}", socket));
  for (std::string line; std::getline(lines, line);) {
    if (line == "scm_fds: 0") return false;
  }
  return true;
}

// A signal ends all lingering, so these threads do not pile up.
void close_and_interrupt(int socket) {
  sigset_t others;
  sigfillset(&others);
  sigdelset(&others, SIGURG);
  pthread_sigmask(SIG_SETMASK, &others, nullptr);
  std::signal(SIGURG, [](int) {});

  sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  const bool timed = timer_create(CLOCK_MONOTONIC, &event, &timer) == 0;
  const itimerspec each_millisecond{{0, 1'000'000}, {0, 1'000'000}};
  if (timed) timer_settime(timer, 0, &each_millisecond, nullptr);
  close(socket);
  if (timed) timer_delete(timer);
}

void close_aside(int socket) {
  shutdown(socket, SHUT_RD);  // Nothing more can arrive.
  if (!may_hold_descriptors(socket)) return void(close(socket));
  try {
    std::thread(close_and_interrupt, socket).detach();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // The machine is out of threads. Losing a descriptor is better than missing a renewal.
  }
}

std::string address_of(int socket) {
  sockaddr_un address{};
  socklen_t size = sizeof address - 1;
  const bool named = getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
  return named && address.sun_family == AF_UNIX ? address.sun_path : "";
}

std::vector<int> accepted_by(int listener) {
  const std::string address = address_of(listener);
  std::vector<int> sockets;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       entry != end && !address.empty(); entry.increment(error)) {
    const int fd = std::stoi(entry->path().filename());
    int listens = 1;
    socklen_t size = sizeof listens;
    getsockopt(fd, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size);
    if (listens == 0 && address_of(fd) == address) sockets.push_back(fd);
  }
  return sockets;
}

}  // namespace

void prepare_client_socket(UnixSocket& socket) {
  // Otherwise a read drops an urgent byte unseen, with whatever is attached to it.
  const int on = 1;
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
}

ssize_t receive_plain(UnixSocket& socket, std::span<char> bytes) {
  iovec buffer{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1};
  const ssize_t count = recvmsg(socket.native_handle(), &message, MSG_DONTWAIT | MSG_PEEK);
  if (count <= 0) return count;
  if ((message.msg_flags & MSG_CTRUNC) == 0) {
    return recv(socket.native_handle(), bytes.data(), count, MSG_DONTWAIT);
  }
  errno = EPROTO;
  return -1;
}

void close_client_socket(UnixSocket& socket) {
  if (socket.is_open()) close_aside(socket.release());
}

void pass_on_client_sockets(int listener, bool pass_on) {
  for (const int socket : accepted_by(listener)) fcntl(socket, F_SETFD, pass_on ? 0 : FD_CLOEXEC);
}

void close_inherited_client_sockets(int listener) {
  for (const int socket : accepted_by(listener)) close_aside(socket);
}

}  // namespace tenure
