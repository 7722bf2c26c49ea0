#pragma once

#include <sys/types.h>

#include <chrono>
#include <span>
#include <string_view>

#include "platform/file_descriptor.h"

namespace tenure {

// A Unix socket that does not block, or none, with errno. It waits that long for room in the
// backlog. Children inherit it on purpose: a lease is held while any process has the socket.
FileDescriptor connect_to(std::string_view address, std::chrono::seconds patience);

// As send. Linux names the sender by its real user. This names `user` while that is the effective
// one, so that a program which is set-user-ID keeps the rights with which it connected.
ssize_t send_as(uid_t user, int socket, std::span<char> bytes);

}  // namespace tenure
