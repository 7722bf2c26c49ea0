#include "lab/machines/messages.h"

#include <fcntl.h>
#include <zlib.h>

#include <array>
#include <fstream>
#include <regex>

namespace tenure::lab {

void send(Channel& channel, const char* kind, Message fields) {
  fields["is"] = kind;
  channel.send(fields.dump(-1, ' ', false, Message::error_handler_t::replace));
}

Endpoint resolve(const std::string& address) {
  std::smatch parts;
  const std::regex form(R"((?:([\w.-]+)|\[([0-9a-fA-F:.]+)\]):(\d{1,5}))");
  if (address.size() > 300 || !std::regex_match(address, parts, form) ||
      std::stoi(parts[3]) > 65535) {
    throw std::runtime_error(fmt::format(R"("{}" is not an address: use HOST:PORT)", address));
  }
  asio::io_context io;
  asio::error_code error;
  const auto found =
      asio::ip::tcp::resolver(io).resolve(parts[1].str() + parts[2].str(), parts[3].str(), error);
  if (error) throw std::runtime_error(fmt::format("cannot find {}: {}", address, error.message()));
  return *found.begin();
}

std::string to_string(const Endpoint& endpoint) { return (std::ostringstream() << endpoint).str(); }

std::string fingerprint_of(const std::filesystem::path& workload_file) {
  std::ifstream file(workload_file);
  std::array<char, 65536> block{};
  uLong sum = 0;
  while (file.read(block.data(), block.size()), file.gcount() > 0) {
    sum = crc32_z(sum, reinterpret_cast<const Bytef*>(block.data()), file.gcount());
  }
  return fmt::format("version {}, workload {:08x}", TENURE_VERSION, sum);
}

Message to_message(const Share& share) {
  if (share.disk) return {{"disk", *share.disk}};
  return {{"first_host", share.first_host}, {"hosts", share.hosts}};
}

Share share_in(const Message& message) {
  if (message.contains("disk")) return {.disk = message["disk"].get<judge::DiskNumber>()};
  return {.first_host = message.at("first_host"), .hosts = message.at("hosts")};
}

FileDescriptor without_delay(asio::ip::tcp::socket socket) {
  asio::error_code already_closed;
  socket.set_option(asio::ip::tcp::no_delay(true), already_closed);
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  return FileDescriptor(socket.release());
}

}  // namespace tenure::lab
