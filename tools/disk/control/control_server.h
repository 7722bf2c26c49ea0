#pragma once

#include <asio/local/stream_protocol.hpp>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "disk/accept_loop.h"
#include "disk/control/command.h"

namespace tenure::disk {

// The control socket. Each connection's commands run one at a time, in order.
class ControlServer {
 public:
  // Takes the reply's fields besides "ok". Call it once, on the thread of `io`.
  using Respond = std::function<void(Result<nlohmann::json::object_t>)>;
  using Handler = std::function<void(const Command&, Respond)>;

  ControlServer(asio::io_context& io, const std::filesystem::path& path, Handler handler);
  ~ControlServer();

 private:
  std::filesystem::path path_;
  AcceptLoop<asio::local::stream_protocol> loop_;
};

}  // namespace tenure::disk
