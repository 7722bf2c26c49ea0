#include "client/socket_calls.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstring>

#include "client/lease_time.h"

namespace tenure {
namespace {

// Above the descriptors that shell scripts redirect.
constexpr int kLowestDescriptor = 10;

bool connect_within(int socket, std::string_view name, Duration patience) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size =
      offsetof(sockaddr_un, sun_path) + name.copy(address.sun_path, sizeof address.sun_path);
  for (const Duration end = lease_time() + patience;;) {
    const Duration left = std::max(end - lease_time(), Duration());
    const timeval limit{left / 1s, left % 1s / 1us};
    setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
    fcntl(socket, F_SETFL, left > 0s ? 0 : O_NONBLOCK);
    if (connect(socket, reinterpret_cast<sockaddr*>(&address), size) == 0)
      return fcntl(socket, F_SETFL, O_NONBLOCK) == 0;
    if (errno != EINTR) return false;
  }
}

}  // namespace

FileDescriptor connect_to(std::string_view address, std::chrono::seconds patience) {
  const FileDescriptor low(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  FileDescriptor high(low ? fcntl(low.get(), F_DUPFD, kLowestDescriptor) : -1);
  if (!high || !connect_within(high.get(), address, patience)) return FileDescriptor();
  return high;
}

ssize_t send_as(uid_t user, int socket, std::span<char> bytes) {
  if (getuid() == user || geteuid() != user)
    return send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  const ucred sender{getpid(), user, getegid()};
  iovec data{bytes.data(), bytes.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof sender)> control{};
  const msghdr message{.msg_iov = &data,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof sender), SOL_SOCKET, SCM_CREDENTIALS};
  std::memcpy(CMSG_DATA(header), &sender, sizeof sender);
  return sendmsg(socket, &message, MSG_NOSIGNAL);
}

}  // namespace tenure
