#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <map>
#include <optional>
#include <set>

#include "lab/client/holdings.h"
#include "tenure/async_client.h"

namespace tenure::lab {

// Plays all the clients of one boot of one host: it carries out orders through libtenure, and
// records what comes back. It stops the loop once a kStop is complete.
class Player {
 public:
  struct Options {
    Identity identity;
    std::string daemon_socket;
    std::string record_file;
    std::vector<std::string> image_uris;  // One for each disk.
  };

  Player(asio::io_context& io, Options options, std::function<void(const Order&)> tell_lab);
  ~Player();

  void obey(Order order);

 private:
  struct Request {
    Order order;
    Duration asked{};
    bool waits_for_daemon = false;
  };
  using RequestPtr = std::shared_ptr<Request>;
  struct Offer {
    uint64_t generation = 0;
    bool shared = false;
    AsyncClient::RequestId take_back = 0;
    // The library would close the offer if another share of the lease were released now.
    size_t releases_due = 0;
  };

  void connect();
  void poll_daemon();
  void ask(const RequestPtr& request);
  void wait_for_daemon(const RequestPtr& request);
  // `leases` is a part of the order's own list.
  std::optional<AsyncClient::RequestId> call(const RequestPtr& request,
                                             std::span<const std::string> leases);
  void on_results(const Request& request, std::span<LeaseResult> results);
  void fail(const Request& request, std::span<const std::string> leases, const Error& error);
  void release(std::vector<std::string> leases);
  // Returns the releases that waited for it.
  std::vector<std::string> forget_offer(const std::string& lease);
  void on_taken_back(const Request& request, LeaseResult& result);
  void report_taken(const Order& present, const std::vector<Grant>& grants);
  AsyncClient::OnDone on_done();
  void expect_done(const Expected<>& sent);
  void begin_handover(Order order);
  void offer(const Order& present);
  void take_back(const Order& present);
  bool offers_a_share(const std::string& lease) const;
  bool is_open(const std::string& lease, uint64_t generation) const;
  // With no generations in the order, whatever offers are open.
  void close_offers(const Order& order);
  void stop();
  void exit_if_stopped();

  asio::io_context& io_;
  Options options_;
  std::function<void(const Order&)> tell_lab_;
  RecordFile records_;
  Holdings holdings_;
  std::optional<Expected<AsyncClient>> daemon_;  // Unset until it listens.
  asio::posix::stream_descriptor daemon_ready_{io_};
  std::vector<RequestPtr> early_;  // Asked before the daemon listened.
  std::set<AsyncClient::RequestId> open_calls_;
  std::map<std::string, Offer> offers_;
  size_t open_releases_ = 0;
  bool stopping_ = false;
};

}  // namespace tenure::lab
