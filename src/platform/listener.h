#pragma once

#include <functional>

#include "platform/alarm.h"
#include "platform/lifetime.h"
#include "platform/unix_socket.h"

namespace tenure {

// Accepts connections for as long as it exists.
class Listener {
 public:
  Listener(asio::io_context& io, UnixAcceptor acceptor, std::function<void(UnixSocket)> on_accept);

 private:
  void wait();
  void accept();

  UnixAcceptor acceptor_;
  std::function<void(UnixSocket)> on_accept_;
  Alarm retry_;
  Lifetime lifetime_;
};

}  // namespace tenure
