#include "cli/run/lent_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "platform/processes.h"

namespace tenure::cli {
namespace {

bool send_descriptor(int through, int descriptor) {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof descriptor)> control{};
  const msghdr message{.msg_iov = &data,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  *rights = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);

  // All that a user has in such queues counts against the sender's limit on files.
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  raise_file_limit();
  const bool sent = sendmsg(through, &message, 0) == 1;
  setrlimit(RLIMIT_NOFILE, &files);
  return sent;
}

}  // namespace

Result<FileDescriptor> lend_socket(int socket) {
  std::array ends{-1, -1};
  const bool paired = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0;
  const FileDescriptor ours(ends[0]);
  const FileDescriptor theirs(ends[1]);
  // It must not take the number of a standard descriptor that is closed.
  FileDescriptor lent(paired ? fcntl(ours.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1) : -1);
  if (lent && socket < 0) return lent;  // The daemon is away, and there is nothing to lend.
  if (!lent || !send_descriptor(lent.get(), socket) || dup2(theirs.get(), socket) < 0)
    return failure("cannot pass the socket on: {}", std::strerror(errno));
  return lent;
}

bool has_hung_up(const FileDescriptor& lent) {
  pollfd event{lent.get(), 0, 0};
  return poll(&event, 1, 500) == 1;
}

}  // namespace tenure::cli
