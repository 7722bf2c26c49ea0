#include "monitor/http_server.h"

#include <microhttpd.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <charconv>

namespace tenure::monitor {
namespace {

using Tcp = asio::ip::tcp;

// The library reads a request into half of this, and takes 64 bytes of the rest for each argument.
// It closes the connection, with no answer, if those run out.
constexpr size_t kBytesForARequest = 2 << 20;
constexpr int kMostArguments = 10000;

Result<Tcp::endpoint> parse(const std::string& address) {
  const size_t colon = std::min(address.rfind(':'), address.size());
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits =
      std::string_view(address).substr(std::min(colon + 1, address.size()));
  uint16_t port = 0;
  const auto [last, bad_port] = std::from_chars(digits.begin(), digits.end(), port);
  asio::error_code bad_host;
  const asio::ip::address ip = asio::ip::make_address(host, bad_host);
  if (bad_host || bad_port != std::errc() || last != digits.end())
    return failure("\"{}\" is not IP:PORT, such as 127.0.0.1:9742 or [::]:9742", address);
  return Tcp::endpoint(ip, port);
}

MHD_Result reply(MHD_Connection* connection, const HttpServer::Response& answer) {
  using Body = std::shared_ptr<const std::string>;
  auto body = std::make_unique<Body>(answer.body);
  const MHD_IoVec bytes{answer.body->data(), answer.body->size()};
  MHD_Response* response = MHD_create_response_from_iovec(
      &bytes, 1, [](void* sent) { delete static_cast<Body*>(sent); }, body.get());
  if (response == nullptr) return MHD_NO;
  std::ignore = body.release();
  MHD_add_response_header(response, "Content-Type", answer.type);
  const MHD_Result queued = MHD_queue_response(connection, answer.status, response);
  MHD_destroy_response(response);
  return queued;
}

MHD_Result add_argument(void* request, MHD_ValueKind /*kind*/, const char* key, size_t key_bytes,
                        const char* value, size_t value_bytes) {
  static_cast<HttpServer::Request*>(request)->query.emplace_back(
      std::string_view(key, key_bytes), std::string_view(value, value_bytes));
  return MHD_YES;
}

// Answering at the first call makes the library read no body, and close the connection afterwards.
MHD_Result answer(void* handler, MHD_Connection* connection, const char* url, const char* method,
                  const char* /*version*/, const char* /*body*/, size_t* /*body_bytes*/,
                  void** /*request*/) {
  if (std::string_view(method) != "GET" && std::string_view(method) != "HEAD")
    return reply(connection, {MHD_HTTP_METHOD_NOT_ALLOWED, "text/plain", "Use GET.\n"});
  HttpServer::Request request{url};
  MHD_get_connection_values_n(connection, MHD_GET_ARGUMENT_KIND, add_argument, &request);
  return reply(connection, (*static_cast<HttpServer::Handler*>(handler))(request));
}

// The library calls this before it looks at the arguments, when it cannot yet be given an answer.
void* refuse_too_many_arguments(void* /*unused*/, const char* uri, MHD_Connection* connection) {
  if (uri == nullptr || std::ranges::count(std::string_view(uri), '&') < kMostArguments)
    return nullptr;
  const std::string_view refusal =
      "HTTP/1.1 414 URI Too Long\r\nConnection: close\r\nContent-Length: 20\r\n\r\n"
      "Too many arguments.\n";
  const int socket =
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
  send(socket, refusal.data(), refusal.size(), MSG_NOSIGNAL);
  shutdown(socket, SHUT_WR);
  return nullptr;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::listen(const std::string& address,
                                                       Handler handler) try {
  const Result<Tcp::endpoint> endpoint = parse(address);
  if (!endpoint) return tl::make_unexpected(endpoint.error());
  asio::io_context io;
  Tcp::acceptor acceptor(io, *endpoint);
  auto http = std::make_unique<HttpServer>(std::move(handler));
  http->port_ = acceptor.local_endpoint().port();
  http->server_ = MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC, 0, nullptr,
      nullptr, answer, &http->handler_, MHD_OPTION_LISTEN_SOCKET, acceptor.release(),
      MHD_OPTION_CONNECTION_LIMIT, kMostConnections, MHD_OPTION_PER_IP_CONNECTION_LIMIT,
      kMostFromOneAddress, MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds,
      MHD_OPTION_CONNECTION_MEMORY_LIMIT, kBytesForARequest, MHD_OPTION_URI_LOG_CALLBACK,
      refuse_too_many_arguments, nullptr, MHD_OPTION_END);
  if (http->server_ == nullptr) return failure("cannot serve HTTP on {}", address);
  return http;
} catch (const asio::system_error& error) {
  return failure("cannot listen on {}: {}", address, error.code().message());
}

HttpServer::~HttpServer() {
  if (server_ != nullptr) MHD_stop_daemon(server_);
}

}  // namespace tenure::monitor
