#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <memory>
#include <thread>
#include <unordered_map>
#include <unordered_set>

#include "disk/nbd/connection.h"
#include "disk/pipeline/pacer.h"
#include "disk/pipeline/pipeline.h"
#include "disk/wakeup.h"

namespace tenure::disk {

struct Load {
  size_t connections = 0;
  size_t requests = 0;
  size_t late_writes = 0;
};

// A thread that serves its share of the connections. Other threads reach it by posting to io().
class Worker {
 public:
  Worker(Medium medium, Pacer& pacer, DrainGuard& guard, size_t index, uint64_t seed);

  asio::io_context& io() { return io_; }
  // These two are for the owner's thread.
  void start();
  void stop();

  void adopt(asio::ip::tcp::socket socket, Flow flow);
  void set_conditions(std::shared_ptr<const Conditions> conditions, Instant changed_at);
  void abort(const std::unordered_set<LabHost>& hosts);
  void run_due();
  void add_load_to(Load& total) const;

  // For its connections.
  void submit(const std::shared_ptr<Job>& job);
  void abandon(const std::shared_ptr<Job>& job);
  void forget(const Connection& connection);
  bool is_silenced(const Export& target) const;

 private:
  void enqueue(const std::shared_ptr<Job>& job);
  void tick();
  // A copy, since a connection that closes leaves the table.
  std::vector<std::shared_ptr<Connection>> connections_that(
      const std::function<bool(const Connection&)>& match) const;

  asio::io_context io_{1};
  uint64_t disk_bytes_;
  Pacer& pacer_;
  Pipeline pipeline_;
  const Job* enqueuing_ = nullptr;  // Until it has had its turn.
  Wakeup due_{io_, [this] { run_due(); }};
  Wakeup ticker_{io_, [this] { tick(); }};
  Instant last_tick_ = Clock::now();
  std::unordered_map<Flow, std::shared_ptr<Connection>> connections_;
  std::thread thread_;
};

}  // namespace tenure::disk
