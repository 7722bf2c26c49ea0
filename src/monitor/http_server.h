#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

struct MHD_Daemon;

namespace tenure::monitor {

// Answers GET and HEAD requests. It runs outside the daemon, so no client can delay a renewal.
class HttpServer {
 public:
  static constexpr unsigned kMostConnections = 256;
  static constexpr unsigned kMostFromOneAddress = 32;
  static constexpr unsigned kIdleSeconds = 10;

  struct Request {
    std::string path;
    std::vector<std::pair<std::string, std::string>> query;  // Decoded, and in order.
  };
  struct Response {
    Response(unsigned status, const char* type, std::string text)
        : status(status), type(type), body(std::make_shared<const std::string>(std::move(text))) {}

    unsigned status;
    const char* type;
    std::shared_ptr<const std::string> body;  // Many connections may send the same large one.
  };
  // Each connection calls it from a thread of its own.
  using Handler = std::function<Response(const Request&)>;

  // `address` is IP:PORT or [IPV6]:PORT. Port 0 picks a free one. It serves until it is destroyed.
  static Result<std::unique_ptr<HttpServer>> listen(const std::string& address, Handler handler);
  explicit HttpServer(Handler handler) : handler_(std::move(handler)) {}
  HttpServer(const HttpServer&) = delete;
  ~HttpServer();

  uint16_t port() const { return port_; }

 private:
  Handler handler_;
  uint16_t port_ = 0;
  MHD_Daemon* server_ = nullptr;
};

}  // namespace tenure::monitor
