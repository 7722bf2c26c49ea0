#include "disk/server.h"

#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <future>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "disk/fatal.h"
#include "disk/overloaded.h"

namespace tenure::disk {

using asio::ip::tcp;
using Fields = nlohmann::json::object_t;

// The sockets come first, so that a disk that cannot listen has changed no file.
Server::Server(asio::io_context& io, const Options& options, Faults faults)
    : io_(io),
      sync_(options.sync),
      faults_(std::move(faults)),
      pacer_(io, options.queue, options.seed),
      guard_(options.threads, Clock::now(), [this] { wake_workers(); }) {
  listen(options);
  open_files(options);
  start_workers(options);
  io_recorder_.ring_by(next_io_record_ = Clock::now() + 1s);
}

Server::~Server() {
  for (const auto& worker : workers_) worker->stop();
  copier_.join();
  records_->io();
}

void Server::listen(const Options& options) {
  const auto listen_on = [&](auto& listener, uint16_t port) {
    const asio::ip::address address = options.listen.address();
    try {
      listener.emplace(io_, tcp::acceptor(io_, {address, port}),
                       std::bind_front(&Server::hand_over, this));
    } catch (const std::system_error& error) {
      throw std::system_error(
          error.code(), fmt::format("cannot listen on {} port {}", address.to_string(), port));
    }
  };
  listen_on(listener_, options.listen.port());
  if (options.image_port != 0) listen_on(image_listener_, options.image_port);
  if (options.control.empty()) return;
  control_.emplace(io_, options.control, std::bind_front(&Server::obey, this));
}

void Server::hand_over(tcp::socket socket) {
  Worker& worker = *workers_[flows_ % workers_.size()];
  tcp::socket moved(worker.io(), endpoint().protocol(), socket.release());
  asio::post(worker.io(), [&worker, flow = flows_++, socket = std::move(moved)]() mutable {
    worker.adopt(std::move(socket), flow);
  });
}

void Server::open_files(const Options& options) {
  records_.emplace(options.records, options.disk);
  if (!options.restore.empty()) {
    const auto restored = restore(options.restore, options.file, options.size, sync_);
    if (!restored) throw std::runtime_error(restored.error());
  }
  const File& file = store_.emplace(options.file, options.size).file();
  std::function<void()> sync;
  if (sync_) {
    sync = [this, &file] {
      file.sync();
      records_->sync();
    };
    // A crash may have left writes that are readable but not durable.
    file.sync();
    file.sync_folder();
    records_->sync_folder();
  }
  commit_.emplace(*store_, sync, [this] { wake_workers(); });
}

void Server::wake_workers() {
  for (const auto& worker : workers_) asio::post(worker->io(), [&worker] { worker->run_due(); });
}

void Server::start_workers(const Options& options) {
  const Medium medium{*store_, *commit_, *records_};
  for (size_t index = 0; index < options.threads; ++index) {
    workers_.push_back(
        std::make_unique<Worker>(medium, pacer_, guard_, index, options.seed + index));
  }
  run_or_exit([this] {
    for (const auto& worker : workers_) worker->start();
  });
  spread_conditions();
}

void Server::record_io() {
  records_->io();
  next_io_record_ = std::max(next_io_record_, Clock::now() - 500ms) + 1s;
  io_recorder_.ring_by(next_io_record_);
}

void Server::obey(const Command& command, ControlServer::Respond respond) {
  const auto reply = [respond](Result<> result) { respond(result.map([] { return Fields(); })); };
  const auto spread = [this] { spread_conditions(); };
  const Overloaded handlers{
      [&](const Fault& fault) { reply(faults_.add(fault).map(spread)); },
      [&](const Lift& lift) { reply(faults_.lift(lift.id).map(spread)); },
      [&](const Abort& abort) {
        const std::unordered_set<LabHost> hosts(abort.hosts.begin(), abort.hosts.end());
        on_all_workers([&](Worker& worker) { worker.abort(hosts); });
        reply({});
      },
      [&](const Snapshot& snapshot) {
        asio::post(copier_, [this, reply, snapshot]() mutable {
          asio::post(io_,
                     std::bind_front(std::move(reply), store_->snapshot(snapshot.path, sync_)));
        });
      },
      [&](const Corrupt& bad) {
        reply(check_sector(bad.sector).map([&] { corrupt(bad.sector); }));
      },
      [&](const Spoil& bad) {
        reply(check_sector(bad.sector).map([&] { store_->spoil(bad.sector); }));
      },
      [&](const Status&) { respond(status()); }};
  std::visit(handlers, command);
}

void Server::spread_conditions() {
  const auto conditions = std::make_shared<const Conditions>(faults_.conditions());
  const Instant now = Clock::now();
  pacer_.set_rates(conditions->reads.speed);
  on_all_workers([&](Worker& worker) { worker.set_conditions(conditions, now); });
}

Result<> Server::check_sector(uint64_t sector) const {
  const uint64_t sectors = store_->size() / kSectorBytes;
  if (sector >= sectors) return failure("the disk has only {} sectors", sectors);
  return {};
}

void Server::corrupt(uint64_t sector) {
  store_->invert_sector(sector);
  commit_->wake();
}

Fields Server::status() {
  std::mutex mutex;
  Load total;
  on_all_workers([&](Worker& worker) {
    const std::scoped_lock lock(mutex);
    worker.add_load_to(total);
  });
  return {{"faults", faults_.ids()},
          {"connections", total.connections},
          {"requests", total.requests},
          {"late_writes", total.late_writes}};
}

void Server::on_all_workers(const std::function<void(Worker&)>& action) {
  std::vector<std::future<void>> results;
  results.reserve(workers_.size());
  for (const auto& worker : workers_) {
    results.push_back(asio::post(worker->io(), asio::use_future([&] { action(*worker); })));
  }
  for (auto& result : results) result.get();
}

}  // namespace tenure::disk
