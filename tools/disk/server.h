#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/thread_pool.hpp>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "disk/accept_loop.h"
#include "disk/control/control_server.h"
#include "disk/pipeline/faults.h"
#include "disk/worker.h"

namespace tenure::disk {

struct Options {
  std::filesystem::path file;
  uint64_t size = 0;
  std::filesystem::path restore;
  asio::ip::tcp::endpoint listen;
  uint16_t image_port = 0;  // 0 is none.
  std::filesystem::path control;
  std::filesystem::path records;
  uint32_t disk = 0;
  bool sync = true;
  uint64_t seed = 0;
  QueuePolicy queue = QueuePolicy::kFifo;
  size_t threads = 4;
};

// One array. The thread of `io` accepts connections, paces the queue and obeys commands.
class Server {
 public:
  // Throws if it cannot start.
  Server(asio::io_context& io, const Options& options, Faults faults);
  ~Server();

  asio::ip::tcp::endpoint endpoint() const { return listener_->endpoint(); }

 private:
  void listen(const Options& options);
  void open_files(const Options& options);
  void start_workers(const Options& options);
  void wake_workers();
  void hand_over(asio::ip::tcp::socket socket);
  void record_io();

  void obey(const Command& command, ControlServer::Respond respond);
  void spread_conditions();
  Result<> check_sector(uint64_t sector) const;
  void corrupt(uint64_t sector);
  nlohmann::json::object_t status();
  // Runs on every worker's thread, and waits for them all.
  void on_all_workers(const std::function<void(Worker&)>& action);

  asio::io_context& io_;
  bool sync_;
  Faults faults_;
  Pacer pacer_;
  DrainGuard guard_;
  std::optional<Store> store_;
  std::optional<Records> records_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::optional<GroupCommit> commit_;
  asio::thread_pool copier_{1};
  Flow flows_ = 0;
  Instant next_io_record_ = Clock::now();
  Wakeup io_recorder_{io_, [this] { record_io(); }};
  std::optional<AcceptLoop<asio::ip::tcp>> listener_;
  std::optional<AcceptLoop<asio::ip::tcp>> image_listener_;
  std::optional<ControlServer> control_;
};

}  // namespace tenure::disk
