#include "disk/control/control_server.h"

#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

#include "platform/unix_socket.h"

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

Local::acceptor listen_or_throw(asio::io_context& io, const std::string& path) {
  auto acceptor = listen_unix(io, path);
  if (!acceptor) throw std::runtime_error(acceptor.error());
  return std::move(*acceptor);
}

}  // namespace

ControlServer::ControlServer(asio::io_context& io, const std::filesystem::path& path,
                             Handler handler)
    : path_(path), loop_(io, listen_or_throw(io, path), [handler](Local::socket socket) {
        std::make_shared<Session>(std::move(socket), handler)->read_line();
      }) {}

ControlServer::~ControlServer() {
  std::error_code ignored;
  std::filesystem::remove(path_, ignored);
}

}  // namespace tenure::disk
