#pragma once

#include <array>
#include <list>
#include <nlohmann/json_fwd.hpp>

#include "lab/client/order.h"
#include "lab/cluster/arrays.h"
#include "lab/os/channel.h"
#include "watchdog/devices/stand_in_server.h"

namespace tenure::lab {

// One boot of one host: its watchdog device, tenure-watchdog, tenured, the lab's client, and any
// guests. It is up from its construction, and holds its orders until it has power.
class Host {
 public:
  struct Options {
    judge::HostNumber number = 0;
    judge::Boot boot = 1;
    std::optional<uint32_t> host_id;
    judge::HostState state = judge::HostState::kEmpty;
    judge::HostNumber clone_of = 0;
    double clock_rate = 1;
    bool keeps_reserve_threads = true;
    bool log_renewals = false;            // kill_after_renewal needs it.
    std::function<void(Order)> on_order;  // Gets what its client sends.
  };

  Host(Bench& bench, Arrays& arrays, const Options& options);
  // Powers on once `previous`, the boot before this one, is down.
  void start(Host* previous);

  judge::HostNumber number() const { return options_.number; }
  judge::Boot boot() const { return options_.boot; }
  // Whether it takes requests.
  bool up() const { return phase_ == Phase::kUp; }
  bool has_power() const { return phase_ < Phase::kDying; }
  bool bound_to_go_down() const { return !up() || doomed_; }
  bool joined() const { return up() && host_id_ && daemon_->running(); }
  bool votes() const { return votes_; }
  bool frozen() const { return freezes_[kDaemon] > 0; }
  nlohmann::ordered_json describe() const;
  // What a program needs to run on this host, as NAME=VALUE.
  std::vector<std::string> environment() const;

  // `line` is the order, encoded.
  void send(const Order& order, std::string_view line);

  // With no `why`, as at the end of a run, there is no `down` record.
  void power_off(std::optional<judge::Why> why, Done down);
  void kill_after_renewal(Done down);
  void stop();
  // Kills may overlap: the daemon starts again once each has had its restart.
  void kill_daemon();
  void restart_daemon();
  // Installs this build, and has the daemon reload.
  void upgrade(Launcher::OnExit on_exit);
  // Freezes may overlap: a part goes on once each has had its thaw.
  void freeze(judge::Frozen what) { add_freezes(what, 1); }
  void thaw(judge::Frozen what) { add_freezes(what, -1); }

  // Makes the descendants of `keeper` clients of this host. When `line` is hung up, the keeper
  // kills them all. Call the result once it has gone.
  Done add_guest(pid_t keeper, std::shared_ptr<Channel> line);
  // Runs the `tenure` command here.
  void run_tool(std::vector<std::string> arguments, Launcher::OnExit on_exit);
  std::filesystem::path file(std::string_view name) const;

 private:
  enum class Phase { kUp, kStopping, kLeaving, kDying, kDown };
  enum Part { kFeeder, kDaemon, kClients, kParts };
  struct Guest {
    pid_t keeper = 0;
    std::shared_ptr<Channel> line;
  };

  std::string installed(const std::string& program) const;
  void power_on();
  void start_client();
  void stop_client();
  void start_daemon();
  std::shared_ptr<Process> launch(Part part, Command command, Launcher::OnExit on_exit);
  void on_output(std::string_view line);
  void on_feeder_exit(int code);
  void on_daemon_exit(int code);
  void on_client_exit(int code);
  void report_exit(const std::string& program, int code);
  void signal(Part part, int number);
  void add_freezes(judge::Frozen what, int count);
  void watch_for_renewal(std::streamoff offset);
  void ask_daemon_to_leave();
  void record_down(judge::Why why);
  void advance();

  Bench& bench_;
  Arrays& arrays_;
  Options options_;
  std::string name_;
  std::vector<std::string> clock_environment_;
  Host* previous_ = nullptr;

  Phase phase_ = Phase::kUp;
  bool powered_ = false;
  bool doomed_ = false;
  bool feeder_ready_ = false;
  int daemon_kills_ = 0;        // That have had no restart.
  bool daemon_killed_ = false;  // The last one that was started.
  bool clients_released_ = false;
  std::optional<uint32_t> host_id_;
  bool votes_ = false;
  std::optional<judge::Why> why_;
  std::vector<Done> once_down_;

  std::unique_ptr<StandInServer> device_;
  std::array<std::vector<std::shared_ptr<Process>>, kParts> processes_;
  std::array<int, kParts> freezes_{};
  std::shared_ptr<Process> daemon_;
  std::shared_ptr<Process> client_;
  std::list<Guest> guests_;
  size_t unfinished_ = 0;  // Processes, and the pipe that they print to.

  std::shared_ptr<Channel> orders_;
  FileDescriptor client_input_;   // Until the client has it.
  FileDescriptor daemon_output_;  // Each daemon gets a copy.
};

}  // namespace tenure::lab
