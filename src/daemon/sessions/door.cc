#include "daemon/sessions/door.h"

#include <sched.h>

#include <cstring>
#include <future>

#include "daemon/holders/networks.h"
#include "daemon/sessions/client_socket.h"
#include "wire/door.h"

namespace tenure {
namespace {

// Each network namespace has abstract addresses of its own.
Result<FileDescriptor> socket_beside(pid_t process) try {
  const networks::Pin network = networks::pin_that_of(process);
  const auto make = [&]() -> Result<FileDescriptor> {
    const bool entered = !network || setns(network->get(), CLONE_NEWNET) == 0;
    FileDescriptor made(entered ? socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0) : -1);
    if (!made) return failure("{}", std::strerror(errno));
    return made;
  };
  return std::async(network ? std::launch::async : std::launch::deferred, make).get();
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

}  // namespace

Result<std::unique_ptr<Door>> Door::open(asio::io_context& io, uint64_t door, pid_t holder,
                                         Admit admit) {
  Result<FileDescriptor> socket = socket_beside(holder);
  if (!socket) return failure("{}", socket.error());
  const asio::local::stream_protocol::endpoint address(wire::address_of_door(door));
  prepare_listener(socket->get());
  if (bind(socket->get(), address.data(), address.size()) != 0 || listen(socket->get(), 1) != 0)
    return failure("{}", std::strerror(errno));
  const auto check = [holder, admit = std::move(admit)](UnixSocket caller) {
    const std::optional<ucred> peer = peer_of(caller.native_handle());
    peer && peer->pid == holder ? admit(std::move(caller)) : close_client_socket(caller);
  };
  return std::unique_ptr<Door>(new Door(io, socket->release(), check));
}

Door::Door(asio::io_context& io, int socket, Admit admit)
    : socket_(socket),
      listener_(io, UnixAcceptor(io, asio::local::stream_protocol(), socket), std::move(admit)) {}

Door::~Door() { empty_backlog(socket_); }

}  // namespace tenure
