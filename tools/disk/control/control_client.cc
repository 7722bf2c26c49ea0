#include "disk/control/control_client.h"

#include <asio/io_context.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <nlohmann/json.hpp>

#include "platform/unix_socket.h"

namespace tenure::disk {

Result<> send_command(const std::string& socket_path, const Command& command) {
  try {
    asio::io_context io;
    auto socket = connect_unix(io, socket_path);
    if (!socket) return failure("{}", socket.error());
    asio::write(*socket, asio::buffer(format_command(command) + '\n'));
    std::string line;
    asio::read_until(*socket, asio::dynamic_buffer(line, kMaxCommandBytes), '\n');
    const auto reply = nlohmann::json::parse(line);
    if (reply.at("ok").get<bool>()) return {};
    return failure("{}", reply.at("error").get<std::string>());
  } catch (const std::exception& error) {
    return failure("cannot control the disk at {}: {}", socket_path, error.what());
  }
}

}  // namespace tenure::disk
