#pragma once

// A client can attach descriptors to what it sends. Whoever drops the last copy of one waits for
// it to close, which takes as long as its sender likes: a TCP socket can be told to linger for
// hours. So the event loop must neither read such a message nor close a socket that holds one.

#include <span>

#include "platform/unix_socket.h"

namespace tenure {

// Call it before the first accept, so that all that clients send names its sender.
void prepare_listener(int listener);

// Call it before receive_plain.
void prepare_client_socket(UnixSocket& socket);

// As recv without waiting, but it fails with EPROTO where descriptors are attached. The bytes
// are all from one `sender`.
ssize_t receive_plain(UnixSocket& socket, std::span<char> bytes, ucred& sender);

void close_client_socket(UnixSocket& socket);
// Call it before closing a listener, which would drop what those in its backlog have sent.
void empty_backlog(int listener);

// An exec would close the sockets that `listener` has accepted, and the doors, so the next program
// does it instead.
void pass_on_client_sockets(int listener, bool pass_on);
void close_inherited_client_sockets(int listener);

}  // namespace tenure
