#include "cli/connect.h"

#include <unistd.h>

#include <cerrno>
#include <thread>

#include "cli/messages.h"

namespace tenure::cli {

Expected<Client> connect_by(const std::string& socket, const Deadline& deadline) {
  constexpr std::chrono::microseconds kBetweenAttempts = std::chrono::milliseconds(100);
  for (bool first = true;; first = false) {
    Expected<Client> client = Client::connect(socket);
    if (client || deadline.left() == kNoWait) return client;
    // No wait lets in a user who may not connect.
    if (access(socket.c_str(), W_OK) != 0 && errno != ENOENT) return client;
    if (first) say_waiting({client.error().code, "the daemon: " + client.error().message});
    std::this_thread::sleep_for(std::min(deadline.left(), kBetweenAttempts));
  }
}

}  // namespace tenure::cli
