#pragma once

#include <deque>

#include "sim/world/clients.h"
#include "sim/world/daemon.h"
#include "sim/world/fence.h"

namespace tenure::sim {

// Starts the names that belong to one boot alone.
inline constexpr std::string_view kOwnName = "host-";

struct BootOptions {
  std::string name;  // Empty: one that no other boot has.
  std::optional<HostId> host_id;
  double clock_rate = 1;
  DeviceTraits watchdog;
  judge::Line line = 0;             // Of the workload event that asked for it.
  bool demands_identities = false;  // As with a real watchdog.
  bool follows_cordons = false;
  std::optional<Duration> vote_out_after;
};

// A host, from power-on until it goes down. It stays in memory afterwards, and does nothing.
class Boot {
 public:
  Boot(Context& context, BootName name, std::deque<Array>& arrays, BootOptions options);
  Boot(const Boot&) = delete;

  HostNumber host() const { return name_.host; }
  judge::Boot number() const { return name_.boot; }
  const BootOptions& options() const { return options_; }
  Instant started() const { return started_; }
  bool up() const { return up_; }
  bool cloned() const { return !options_.name.starts_with(kOwnName); }
  // When its watchdog fired. The history does not show that for a host that was leaving.
  std::optional<Instant> reset_at() const { return reset_at_; }
  // Where each write began that it could not take back then.
  const std::vector<SectorNo>& stuck_at_reset() const { return stuck_; }
  // The one in force in its daemon, or in the last that ran.
  tenure::Step step();
  bool member() { return daemon().member(); }

  Fence& fence() { return fence_; }
  Daemon& daemon() { return daemons_.back(); }
  Clients& clients() { return *clients_; }

  void freeze_clients(Duration length);
  void sever(DiskNumber disk, Duration delay);
  void restart_daemon();
  // Clients release, the daemon leaves, and the host goes down.
  void stop();
  void power_off(judge::Why why);

 private:
  Daemon& add_daemon();
  void stop_holders();
  void leave(Daemon& daemon);
  void record_down(judge::Why why);

  Context& context_;
  const BootName name_;
  std::deque<Array>& arrays_;
  const BootOptions options_;
  const Instant started_;
  const Clock clock_;
  Fence fence_;
  std::deque<Daemon> daemons_;
  std::optional<Clients> clients_;
  bool clients_ended_ = false;
  bool up_ = true;
  std::optional<Instant> reset_at_;
  std::vector<SectorNo> stuck_;
  bool down_recorded_ = false;
  tenure::Step last_step_;
};

}  // namespace tenure::sim
