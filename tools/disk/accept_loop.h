#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <utility>

#include "disk/wakeup.h"

namespace tenure::disk {

// Accepts connections for good. When files run out, new clients wait in the kernel's backlog.
template <typename Protocol>
class AcceptLoop {
 public:
  using Socket = Protocol::socket;

  AcceptLoop(asio::io_context& io, Protocol::acceptor acceptor,
             std::function<void(Socket)> accepted)
      : acceptor_(std::move(acceptor)),
        retry_(io, [this] { accept(); }),
        accepted_(std::move(accepted)) {
    accept();
  }

  Protocol::endpoint endpoint() const { return acceptor_.local_endpoint(); }

 private:
  void accept() {
    acceptor_.async_accept([this](std::error_code error, Socket socket) {
      if (error) return retry_.ring_by(Clock::now() + 20ms);
      accepted_(std::move(socket));
      accept();
    });
  }

  Protocol::acceptor acceptor_;
  Wakeup retry_;
  std::function<void(Socket)> accepted_;
};

}  // namespace tenure::disk
