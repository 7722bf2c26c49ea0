#pragma once

#include <asio/signal_set.hpp>
#include <csignal>
#include <optional>
#include <vector>

#include "daemon/images/protector.h"
#include "daemon/opening.h"
#include "daemon/own_disks.h"
#include "daemon/pulse_noter.h"
#include "daemon/restart/notebook_file.h"
#include "daemon/restart/successor.h"
#include "daemon/sessions/server.h"
#include "watchdog/feeder/feeder_client.h"
#include "watchdog/resets/witness.h"

namespace tenure {

inline Uncarried rule_for_names(const NodeConfig& config) {
  return config.demands_identities ? Uncarried::kRefused : Uncarried::kTrustedInALab;
}

// The running process: its host, its clients, and the signals that make it leave or restart.
class Daemon {
 public:
  struct Restarting {
    Successor& successor;
    Heritage heritage;
    const NotebookFile& notes;
    const FeederClient& feeder;
  };

  Daemon(EventLoop& loop, OwnDisks& disks, Watchdog& watchdog, const NodeConfig& config,
         EventFile& events, Restarting restarting);

  void demand_a_record_of_forks() { server_.demand_a_record_of_forks(); }
  void set_image_map(const ImageMap& map) {
    host_.set_image_map(map);
    server_.set_image_map(map);
  }
  void protect(protect::Rules rules) {
    protector_.emplace(loop_, server_.image_flags(), host_.notebook(), restarting_.heritage.socket,
                       std::move(rules));
  }
  // Keeps a note of what would explain a reset, and reads those of earlier boots.
  void explain_resets(const std::string& state_dir);
  void note_pulses(const std::string& state_dir);
  // Returns once the host has left, or cannot join.
  Result<> run(const Opening& opening, std::vector<std::string> unapplied);

 private:
  struct Asker {
    std::string request;  // Empty for a signal.
    Host::Refused refused;
  };

  void take_clients(const Opening::Outcome& opened, std::vector<std::string> unapplied);
  Task<> hold_clients_until_fit();
  void await_signal();
  void restart(std::string request, Host::Refused refused);
  void begin_restart();
  Result<> check_notebook() const;
  void exec();
  void refuse_restart(const std::string& why);
  void end(Result<> outcome);

  EventLoop& loop_;
  OwnDisks& disks_;
  EventFile& events_;
  Restarting restarting_;
  std::vector<Asker> restart_askers_;
  std::vector<Asker> late_askers_;  // They may have made an edit that the vetting has not seen.
  int listener_ = -1;
  Host host_;
  Server server_;
  std::optional<Protector> protector_;
  std::optional<Witness> witness_;
  std::optional<PulseNoter> pulse_noter_;
  asio::signal_set signals_{loop_.io(), SIGTERM, SIGINT, SIGUSR2};
  Result<> outcome_;
  IoThreads opener_{loop_.io()};
  Tasks tasks_;
};

}  // namespace tenure
