#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <optional>
#include <string>

#include "base/result.h"

namespace tenure {

using UnixSocket = asio::local::stream_protocol::socket;
using UnixAcceptor = asio::local::stream_protocol::acceptor;

// Whether a socket's address has room for it.
Result<> check_socket_path(const std::string& path);

// Listens at `path`, with the permissions `mode`. It replaces a socket that a dead process left,
// and fails if the path is in use or is any other kind of file.
Result<UnixAcceptor> listen_unix(asio::io_context& io, const std::string& path, mode_t mode = 0600);

// Never waits: it fails if the listener's backlog is full. The socket is in blocking mode.
Result<UnixSocket> connect_unix(asio::io_context& io, const std::string& path);

// Who connected, or who listens. The process ID is 0 if it is outside our PID namespace. Unset,
// with errno, if `socket` is none.
std::optional<ucred> peer_of(int socket);

}  // namespace tenure
