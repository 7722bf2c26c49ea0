#pragma once

#include <asio/ip/tcp.hpp>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "disk/command.h"
#include "judge/workload.h"
#include "lab/cluster/bench.h"
#include "lab/cluster/done.h"
#include "lab/cluster/stock_disk.h"

namespace tenure::lab {

// One tenure-disk or stock disk, through all its crashes. Call start, kill and snapshot one at a
// time.
class Array {
 public:
  using Endpoint = asio::ip::tcp::endpoint;

  // `options` go on tenure-disk's command line at every start. Port 0 picks a free one. A disk that
  // another machine plays is never started, and only gives its address.
  Array(Bench& bench, judge::DiskNumber number, Endpoint endpoint, std::vector<std::string> options,
        bool sync);
  // Deletes its contents.
  ~Array();

  const Endpoint& endpoint() const { return endpoint_; }
  std::string address(std::string_view export_name = "") const;
  std::string image_address(judge::HostNumber host) const;
  bool up() const { return state_ != State::kDown; }
  bool has_snapshot() const { return has_snapshot_; }
  nlohmann::ordered_json describe() const;

  void start(uint64_t bytes, judge::DiskState contents, Done serving);
  void kill(int signal, Done gone);
  void snapshot(Done done);
  void corrupt(uint64_t sector, Done done);

  // A fault stands until it is lifted, even across a crash.
  void impose(const std::string& id, const disk::Command& fault, Done in_force);
  void lift(const std::string& id, Done lifted);

  void abort_connections(judge::HostNumber host, Done done);

 private:
  enum class State { kDown, kStarting, kServing };

  std::string file(std::string_view extension) const;
  void keep_port();
  void start_stock(uint64_t bytes, judge::DiskState contents);
  void await_stock_server();
  void stall_stock_server();
  void on_serving();
  void on_exit(int code);
  void send(const disk::Command& command, Done done);
  void send_aborts();

  Bench& bench_;
  judge::DiskNumber number_;
  std::vector<std::string> options_;
  bool sync_;
  std::optional<StockDisk> stock_;
  Endpoint endpoint_;
  asio::ip::tcp::socket port_keeper_{bench_.io};

  State state_ = State::kDown;
  std::shared_ptr<Process> process_;
  std::vector<Done> once_serving_;
  Done once_gone_;
  bool has_snapshot_ = false;
  std::vector<std::pair<std::string, disk::Command>> faults_;  // Oldest first.

  // Hosts that die together share one command.
  disk::Abort next_abort_;
  std::vector<Done> once_aborted_;
  bool aborting_ = false;
};

}  // namespace tenure::lab
