#pragma once

#include <linux/filter.h>

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <memory>
#include <vector>

#include "platform/unix_socket.h"

namespace tenure {

// For tests: a TCP port in front of a server's Unix socket, with a network's faults.
class TestNetwork {
 public:
  using Tcp = asio::ip::tcp;

  struct Connection {
    Tcp::socket client;
    UnixSocket server;
    bool silent = false;     // Bytes are lost, both ways.
    bool forgotten = false;  // The next bytes get a reset, as from a machine that has rebooted.
    size_t lost_bytes = 0;   // Of those that the client sent.
    asio::error_code client_end;

    void reset() {
      asio::error_code ignored;
      client.set_option(Tcp::socket::linger(true, 0), ignored);
      client.close(ignored);
      server.close(ignored);
    }
  };

  TestNetwork(asio::io_context& io, std::string server)
      : io_(io), server_(std::move(server)), acceptor_(io, {asio::ip::address_v4::loopback(), 0}) {
    accept();
  }

  uint16_t port() const { return acceptor_.local_endpoint().port(); }

  void cut(bool on) {
    cut_ = on;
    for (const auto& connection : connections) connection->silent = on;
  }

  // As in a real cut, the server's kernel acknowledges nothing, and so the client's backs off.
  static void drop_packets(auto& socket, bool on) {
    sock_filter keep = BPF_STMT(BPF_RET | BPF_K, on ? 0 : UINT32_MAX);
    const sock_fprog filter{1, &keep};
    if (setsockopt(socket.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) !=
        0) {
      throw std::system_error(errno, std::generic_category(), "cannot filter a socket");
    }
  }
  void drop_new_connections(bool on) { drop_packets(acceptor_, on); }

  std::vector<std::shared_ptr<Connection>> connections;  // All that were made, in order.
  bool refusing = false;

 private:
  void accept() {
    acceptor_.async_accept([this](asio::error_code error, Tcp::socket client) {
      if (error) return;
      accept();
      auto server = connect_unix(io_, server_);
      if (!server || refusing) return;
      client.set_option(Tcp::no_delay(true), error);
      const auto connection = connections.emplace_back(
          std::make_shared<Connection>(std::move(client), std::move(*server), cut_));
      relay(connection, connection->client, connection->server);
      relay(connection, connection->server, connection->client);
    });
  }

  template <typename From, typename To>
  static void relay(const std::shared_ptr<Connection>& connection, From& from, To& to) {
    constexpr bool kFromClient = std::is_same_v<From, Tcp::socket>;
    const auto chunk = std::make_shared<std::array<char, 65536>>();
    from.async_read_some(
        asio::buffer(*chunk), [=, &from, &to](asio::error_code error, size_t size) {
          if (kFromClient) connection->client_end = error;
          if (connection->forgotten && !kFromClient) return;
          if (error || connection->forgotten) return connection->reset();
          if (kFromClient && connection->silent) connection->lost_bytes += size;
          asio::async_write(
              to, asio::buffer(*chunk, connection->silent ? 0 : size),
              [connection, chunk, &from, &to](auto, auto) { relay(connection, from, to); });
        });
  }

  asio::io_context& io_;
  std::string server_;
  Tcp::acceptor acceptor_;
  bool cut_ = false;
};

}  // namespace tenure
