#pragma once

// send() and recv() for a Unix socket whose bytes may come with one descriptor.

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <span>
#include <string_view>

#include "platform/file_descriptor.h"

namespace tenure {

// Bytes, and room for exactly one descriptor: the kernel closes any more that come.
struct MessageWithFile {
  explicit MessageWithFile(std::span<char> bytes) : data{bytes.data(), bytes.size()} {}

  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

// `file` is -1 for none.
inline ssize_t send_with_file(int socket, std::string_view bytes, int file, int flags) {
  if (file < 0) return send(socket, bytes.data(), bytes.size(), flags);
  MessageWithFile message({const_cast<char*>(bytes.data()), bytes.size()});
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &file, sizeof file);
  return sendmsg(socket, &message.header, flags);
}

// `file` changes only if one comes.
inline ssize_t receive_with_file(int socket, std::span<char> bytes, FileDescriptor& file) {
  MessageWithFile message(bytes);
  const ssize_t count = recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC);
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  if (count > 0 && control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    int passed = -1;
    std::memcpy(&passed, CMSG_DATA(control), sizeof passed);
    file.reset(passed);
  }
  return count;
}

}  // namespace tenure
