#include "platform/listener.h"

#include <sys/socket.h>

#include "platform/clock.h"

namespace tenure {

Listener::Listener(asio::io_context& io, UnixAcceptor acceptor,
                   std::function<void(UnixSocket)> on_accept)
    : acceptor_(std::move(acceptor)),
      on_accept_(std::move(on_accept)),
      retry_(io, [this] { wait(); }) {
  acceptor_.native_non_blocking(true);
  wait();
}

void Listener::wait() {
  acceptor_.async_wait(UnixAcceptor::wait_read,
                       lifetime_.guard([this](asio::error_code) { accept(); }));
}

// Asio's accept would leave the socket open across exec.
void Listener::accept() {
  // With one in each turn of a busy loop, a flood would keep others in the backlog for seconds.
  const Time end = host_now() + 1ms;
  do {
    const int fd = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
    if (fd < 0 && errno == EAGAIN) break;
    if (fd < 0) return retry_.set(host_now() + 10ms);  // Out of descriptors, most likely.
    on_accept_(UnixSocket(acceptor_.get_executor(), asio::local::stream_protocol(), fd));
  } while (host_now() < end);
  wait();
}

}  // namespace tenure
