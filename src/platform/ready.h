#pragma once

#include <asio/io_context.hpp>
#include <asio/local/datagram_protocol.hpp>
#include <cstdlib>
#include <string>

namespace tenure {

// Tells systemd, if it started this process, that the units ordered after it may start. This is
// sd_notify's datagram: libsystemd would add six libraries to the memory that is locked.
inline void notify_ready(asio::io_context& io) {
  const char* const name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr || *name == '\0') return;
  std::string path = name;
  if (path[0] == '@') path[0] = '\0';
  asio::error_code ignored;
  asio::local::datagram_protocol::socket(io, asio::local::datagram_protocol())
      .send_to(asio::buffer(std::string_view("READY=1")), path, 0, ignored);
}

}  // namespace tenure
