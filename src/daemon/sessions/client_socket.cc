#include "daemon/sessions/client_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "wire/door.h"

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
  socklen_t size = sizeof address;
  const bool named = getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
  if (!named || address.sun_family != AF_UNIX) return "";
  return {address.sun_path,
          std::min<size_t>(size, sizeof address) - offsetof(sockaddr_un, sun_path)};
}

bool listens(int socket) {
  int accepts = 0;
  socklen_t size = sizeof accepts;
  return getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &accepts, &size) == 0 && accepts != 0;
}

// Those that `listener` has accepted, the doors, and those that the doors have accepted.
std::vector<int> client_sockets(int listener) {
  const std::string served = address_of(listener);
  std::vector<int> sockets;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       entry != end && !served.empty(); entry.increment(error)) {
    const int fd = std::stoi(entry->path().filename());
    const std::string address = address_of(fd);
    if (address.starts_with(wire::kDoorPrefix) || (address == served && !listens(fd)))
      sockets.push_back(fd);
  }
  return sockets;
}

}  // namespace

void prepare_listener(int listener) {
  const int on = 1;
  setsockopt(listener, SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
}

void prepare_client_socket(UnixSocket& socket) {
  // Otherwise a read drops an urgent byte unseen, with whatever is attached to it.
  const int on = 1;
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
  // It may have connected to a daemon that did not ask for that.
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
}

ssize_t receive_plain(UnixSocket& socket, std::span<char> bytes, ucred& sender) {
  iovec buffer{bytes.data(), bytes.size()};
  // The credentials come first, and leave no room for a descriptor.
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof sender)> control{};
  msghdr message{.msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t count = recvmsg(socket.native_handle(), &message, MSG_DONTWAIT | MSG_PEEK);
  if (count <= 0) return count;
  if (const cmsghdr* const header = CMSG_FIRSTHDR(&message))
    std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
  if ((message.msg_flags & MSG_CTRUNC) == 0) {
    return recv(socket.native_handle(), bytes.data(), count, MSG_DONTWAIT);
  }
  errno = EPROTO;
  return -1;
}

void close_client_socket(UnixSocket& socket) {
  if (socket.is_open()) close_aside(socket.release());
}

void empty_backlog(int listener) {
  shutdown(listener, SHUT_RD);  // Nobody more can connect, and accept no longer waits.
  for (int socket = 0; (socket = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;)
    close_aside(socket);
}

void pass_on_client_sockets(int listener, bool pass_on) {
  for (const int socket : client_sockets(listener))
    fcntl(socket, F_SETFD, pass_on ? 0 : FD_CLOEXEC);
}

void close_inherited_client_sockets(int listener) {
  for (const int socket : client_sockets(listener)) {
    if (!listens(socket)) {
      close_aside(socket);
      continue;
    }
    empty_backlog(socket);
    close(socket);
  }
}

}  // namespace tenure
