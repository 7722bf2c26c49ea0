#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/cluster/disk_server.h"

namespace tenure::lab {

// One tenure-disk or stock disk, through all its crashes. Call start, crash and snapshot one at a
// time.
class Array {
 public:
  using Endpoint = asio::ip::tcp::endpoint;

  // `options` go on tenure-disk's command line at every start. Port 0 picks a free one. A disk that
  // another machine plays is never started, and only gives its address.
  Array(Bench& bench, DiskSite site, std::vector<std::string> options);
  // Deletes its contents.
  ~Array();

  const Endpoint& endpoint() const { return site_.endpoint; }
  std::string address(std::string_view export_name = "") const {
    return server_->address(export_name);
  }
  std::string image_address(judge::HostNumber host) const { return server_->image_address(host); }
  bool up() const { return state_ != State::kDown; }
  bool has_snapshot() const { return has_snapshot_; }
  nlohmann::ordered_json describe() const;

  void start(uint64_t bytes, judge::DiskState contents, Done serving);
  void crash(Done gone);
  void stop(Done gone) { kill(server_->stop_signal(), std::move(gone)); }
  void snapshot(Done done);
  void corrupt(uint64_t sector, Done done);

  // A fault stands until it is lifted, even across a crash.
  void impose(const std::string& id, const disk::Command& fault, Done in_force);
  void lift(const std::string& id, Done lifted);

  void abort_connections(judge::HostNumber host, Done done);

 private:
  enum class State { kDown, kStarting, kServing };

  Endpoint keep_port(const Endpoint& wanted);
  void kill(int signal, Done gone);
  void on_serving();
  void on_exit(int code);
  void send(const disk::Command& command, Done done);
  void send_aborts();

  Bench& bench_;
  DiskSite site_;
  StandingFaults faults_;
  std::unique_ptr<DiskServer> server_;
  std::vector<asio::ip::tcp::socket> port_keepers_;

  State state_ = State::kDown;
  std::shared_ptr<Process> process_;
  std::vector<Done> once_serving_;
  Done once_gone_;
  bool has_snapshot_ = false;

  // Hosts that die together share one command.
  disk::Abort next_abort_;
  std::vector<Done> once_aborted_;
  bool aborting_ = false;
};

}  // namespace tenure::lab
