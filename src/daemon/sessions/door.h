#pragma once

#include <functional>
#include <memory>

#include "platform/listener.h"

namespace tenure {

// Lets one absent holder connect again, whatever its rights are by now. See wire/door.h.
class Door {
 public:
  using Admit = std::function<void(UnixSocket)>;

  static Result<std::unique_ptr<Door>> open(asio::io_context& io, uint64_t door, pid_t holder,
                                            Admit admit);
  Door(const Door&) = delete;
  ~Door();

 private:
  Door(asio::io_context& io, int socket, Admit admit);

  int socket_;
  Listener listener_;
};

}  // namespace tenure
