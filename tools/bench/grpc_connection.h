#pragma once

#include <nghttp2/nghttp2.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <map>
#include <memory>
#include <string>

namespace tenure::bench {

// Blocking gRPC calls to a port on this machine. The gRPC library would bring threads and CPU time
// of its own, which the server would then have to share the machine with.
class GrpcConnection {
 public:
  explicit GrpcConnection(uint16_t port);
  GrpcConnection(const GrpcConnection&) = delete;

  // Takes and returns an encoded message. It throws unless the call's status is OK.
  std::string call(const std::string& method, const std::string& request);

 private:
  struct Call {
    std::string unsent;
    std::string received;
    std::map<std::string, std::string> headers;
    bool closed = false;
  };

  void flush();

  asio::io_context io_;
  asio::ip::tcp::socket socket_{io_};
  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> session_{nullptr,
                                                                            nghttp2_session_del};
  Call call_;
};

}  // namespace tenure::bench
