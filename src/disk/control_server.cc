#include "disk/control_server.h"

#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <memory>
#include <string>
#include <utility>

namespace tenure::disk {
namespace {

using Local = asio::local::stream_protocol;
using nlohmann::json;

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Local::socket socket, ControlServer::Handler handler)
      : socket_(std::move(socket)), handler_(std::move(handler)) {}

  void read_line() {
    asio::async_read_until(socket_, asio::dynamic_buffer(input_, kMaxCommandBytes), '\n',
                           std::bind_front(&Session::on_line, shared_from_this()));
  }

 private:
  void on_line(std::error_code error, size_t bytes) {
    is_last_ = static_cast<bool>(error);
    if (error == asio::error::not_found) {
      return respond(failure("a command is at most {} bytes long", kMaxCommandBytes));
    }
    if (error == asio::error::eof) bytes = input_.size();  // The last line needs no newline.
    const std::string line = input_.substr(0, bytes);
    input_.erase(0, bytes);
    if (line.find_first_not_of(" \t\r\n") == std::string::npos) return go_on();
    const auto command = parse_command(line);
    if (!command) return respond(tl::make_unexpected(command.error()));
    handler_(*command, std::bind_front(&Session::respond, shared_from_this()));
  }

  void respond(Result<json::object_t> result) {
    json reply = result ? json(*result) : json{{"error", result.error()}};
    reply["ok"] = result.has_value();
    output_ = reply.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
    asio::async_write(socket_, asio::buffer(output_),
                      [self = shared_from_this()](std::error_code error, size_t) {
                        if (!error) self->go_on();
                      });
  }

  void go_on() {
    if (!is_last_) read_line();
  }

  Local::socket socket_;
  ControlServer::Handler handler_;
  std::string input_;
  std::string output_;
  bool is_last_ = false;
};

// Removes a socket that nobody listens on. Anything else at the path makes bind() fail.
Local::endpoint reclaim(asio::io_context& io, const std::filesystem::path& path) {
  const Local::endpoint endpoint(path.string());
  if (!std::filesystem::is_socket(path)) return endpoint;
  std::error_code error;
  Local::socket(io).connect(endpoint, error);
  if (error == asio::error::connection_refused) std::filesystem::remove(path);
  return endpoint;
}

}  // namespace

ControlServer::ControlServer(asio::io_context& io, const std::filesystem::path& path,
                             Handler handler) try
    : path_(path), loop_(io, reclaim(io, path), [handler](Local::socket socket) {
        std::make_shared<Session>(std::move(socket), handler)->read_line();
      }) {
} catch (const std::system_error& error) {
  throw std::system_error(error.code(), fmt::format("cannot listen on {}", path.string()));
}

ControlServer::~ControlServer() {
  std::error_code ignored;
  std::filesystem::remove(path_, ignored);
}

}  // namespace tenure::disk
