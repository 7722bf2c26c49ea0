#include "platform/unix_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

namespace tenure {
namespace {

using Protocol = asio::local::stream_protocol;

// Asio would leave the socket open across exec.
template <typename Socket>
Result<Socket> open_socket(asio::io_context& io, const std::string& path) {
  if (const Result<> fits = check_socket_path(path); !fits) return failure("{}", fits.error());
  const int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return failure("cannot make a socket for {}: {}", path, std::strerror(errno));
  return Socket(io, Protocol(), fd);
}

// Returns an errno, or 0. Asio's connect would wait for room in the backlog.
int connect_at_once(UnixSocket& socket, const std::string& path) {
  const Protocol::endpoint endpoint(path);
  socket.non_blocking(true);
  const int error = connect(socket.native_handle(), endpoint.data(), endpoint.size()) ? errno : 0;
  socket.non_blocking(false);
  return error;
}

bool is_abandoned(asio::io_context& io, const std::string& path) {
  std::error_code ignored;
  if (!is_socket(std::filesystem::symlink_status(path, ignored))) return false;
  auto socket = open_socket<UnixSocket>(io, path);
  return socket && connect_at_once(*socket, path) == ECONNREFUSED;
}

}  // namespace

Result<> check_socket_path(const std::string& path) {
  constexpr size_t kMostBytes = sizeof(sockaddr_un::sun_path) - 1;
  if (!path.empty() && path.size() <= kMostBytes) return {};
  return failure("the socket path \"{}\" must be 1 to {} bytes long", path, kMostBytes);
}

Result<UnixAcceptor> listen_unix(asio::io_context& io, const std::string& path, mode_t mode) {
  auto acceptor = open_socket<UnixAcceptor>(io, path);
  if (!acceptor) return acceptor;
  if (is_abandoned(io, path)) unlink(path.c_str());
  const Protocol::endpoint endpoint(path);
  const int fd = acceptor->native_handle();
  if (bind(fd, endpoint.data(), endpoint.size()) != 0 || chmod(path.c_str(), mode) != 0 ||
      listen(fd, SOMAXCONN) != 0) {
    return failure("cannot listen on {}: {}", path, std::strerror(errno));
  }
  return acceptor;
}

Result<UnixSocket> connect_unix(asio::io_context& io, const std::string& path) {
  auto socket = open_socket<UnixSocket>(io, path);
  if (!socket) return socket;
  if (const int error = connect_at_once(*socket, path)) {
    return failure("cannot connect to {}: {}", path, std::strerror(error));
  }
  return socket;
}

std::optional<ucred> peer_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer;
}

}  // namespace tenure
