#pragma once

#include <optional>

#include "config/moved_disks.h"
#include "daemon/holders/array_sessions.h"
#include "daemon/restart/kept_routes.h"
#include "platform/disks/lock_disks.h"
#include "protocol/io/disk_places.h"

namespace tenure {

// The daemon's disks. As one moves, this tells all that goes by its address, and notes the move for
// the next daemon.
class OwnDisks {
 public:
  struct Settings {
    std::vector<std::string> listed;  // As in tenure.toml, before any move.
    std::string host_name;
    std::string socket;
    std::optional<std::string> state_dir;
    std::optional<uint32_t> uncounted_queue;
    bool has_stand_in_watchdog = false;
  };

  OwnDisks(EventLoop& loop, Settings settings, Routes routes, Notebook& notebook, int notes_file);

  // Call it once, first.
  Result<> open();

  DiskPlaces& places() { return *places_; }
  const LockDisks& addresses() const { return addresses_; }
  bool has_uncounted_queue() const { return settings_.uncounted_queue.has_value(); }
  const Routes& routes() const { return routes_; }
  void check_sessions(size_t disk, std::function<void(bool)> done) {
    const std::string address = (*places_)[disk].address();
    sessions_.check(address, address == kNoDisk ? Route{address} : routes_.targets.at(disk),
                    std::move(done));
  }
  void on_move(std::function<void()> listener) { on_move_ = std::move(listener); }
  // It runs off the loop, with the address of each disk that is opened from now on.
  void before_opening(std::function<void(const std::string&)> step) {
    before_opening_ = std::move(step);
  }

 private:
  DiskPlaces::Opened open_at(size_t place, const std::string& address, const Route& route,
                             DiskPlaces::Use use);
  Task<DiskPlaces::Opened> find_and_open(size_t place, std::string address, DiskPlaces::Use use);
  void note_move(size_t place);
  void write_notes();

  EventLoop& loop_;
  const Settings settings_;
  Routes routes_;
  Notebook& notebook_;
  const int notes_file_;
  LockDisks addresses_{routes_.addresses};
  std::shared_ptr<const QueueWatch> queues_;
  Route last_opened_;
  std::function<void()> on_move_ = [] {};
  std::function<void(const std::string&)> before_opening_ = [](const auto&) {};
  ArraySessions sessions_{loop_};
  IoThreads searchers_{loop_.io()};
  IoThreads writer_{loop_.io(), {.threads = 1, .later = 1}};
  std::optional<DiskPlaces> places_;
};

}  // namespace tenure
