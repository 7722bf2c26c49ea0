#pragma once

// A client can attach descriptors to what it sends. Whoever drops the last copy of one waits for
// it to close, which takes as long as its sender likes: a TCP socket can be told to linger for
// hours. So the event loop must neither read such a message nor close a socket that holds one.

#include <span>

#include "platform/unix_socket.h"

namespace tenure {

// Call it before receive_plain.
void prepare_client_socket(UnixSocket& socket);

// As recv without waiting, but it fails with EPROTO where descriptors are attached.
ssize_t receive_plain(UnixSocket& socket, std::span<char> bytes);

void close_client_socket(UnixSocket& socket);

// An exec would close the sockets that `listener` has accepted, so the next program does it
// instead.
void pass_on_client_sockets(int listener, bool pass_on);
void close_inherited_client_sockets(int listener);

}  // namespace tenure
