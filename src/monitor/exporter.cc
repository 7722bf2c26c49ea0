#include "monitor/exporter.h"

#include <microhttpd.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <charconv>

#include "platform/clock.h"

namespace tenure::monitor {
namespace {

using Tcp = asio::ip::tcp;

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

MHD_Result reply(MHD_Connection* connection, unsigned status, std::string body) {
  MHD_Response* response =
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY);
  if (response == nullptr) return MHD_NO;
  MHD_add_response_header(response, "Content-Type", "text/plain; version=0.0.4; charset=utf-8");
  const MHD_Result queued = MHD_queue_response(connection, status, response);
  MHD_destroy_response(response);
  return queued;
}

// Answering at the first call makes the library read no body, and close the connection afterwards.
MHD_Result answer(void* exporter, MHD_Connection* connection, const char* url, const char* method,
                  const char* /*version*/, const char* /*body*/, size_t* /*body_bytes*/,
                  void** /*request*/) {
  if (std::string_view(url) != "/metrics")
    return reply(connection, MHD_HTTP_NOT_FOUND, "The metrics are at /metrics.\n");
  if (std::string_view(method) != "GET" && std::string_view(method) != "HEAD")
    return reply(connection, MHD_HTTP_METHOD_NOT_ALLOWED, "Use GET.\n");
  return reply(connection, MHD_HTTP_OK, static_cast<Exporter*>(exporter)->page());
}

}  // namespace

Result<std::unique_ptr<Exporter>> Exporter::listen(const std::string& address,
                                                   std::function<std::string()> make_page) try {
  const Result<Tcp::endpoint> endpoint = parse(address);
  if (!endpoint) return tl::make_unexpected(endpoint.error());
  asio::io_context io;
  Tcp::acceptor acceptor(io, *endpoint);
  auto exporter = std::make_unique<Exporter>(std::move(make_page));
  exporter->port_ = acceptor.local_endpoint().port();
  exporter->server_ =
      MHD_start_daemon(MHD_USE_EPOLL, 0, nullptr, nullptr, answer, exporter.get(),
                       MHD_OPTION_LISTEN_SOCKET, acceptor.release(), MHD_OPTION_CONNECTION_LIMIT,
                       kMostConnections, MHD_OPTION_PER_IP_CONNECTION_LIMIT, kMostFromOneAddress,
                       MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds, MHD_OPTION_END);
  if (exporter->server_ == nullptr) return failure("cannot serve HTTP on {}", address);
  return exporter;
} catch (const asio::system_error& error) {
  return failure("cannot listen on {}: {}", address, error.code().message());
}

Exporter::~Exporter() {
  if (server_ != nullptr) MHD_stop_daemon(server_);
}

std::string Exporter::run() {
  while (MHD_run_wait(server_, -1) == MHD_YES) {
  }
  return "the HTTP server failed";
}

const std::string& Exporter::page() {
  if (host_now() >= made_ + kPageLasts) {
    page_ = make_page_();
    made_ = host_now();
  }
  return page_;
}

}  // namespace tenure::monitor
