#pragma once

#include <deque>
#include <map>

#include "protocol/timers.h"
#include "sim/world/alarm.h"
#include "sim/world/clock.h"
#include "sim/world/context.h"
#include "sim/world/process.h"
#include "watchdog/devices/device_model.h"
#include "watchdog/feeder/feeder.h"

namespace tenure::sim {

// One boot's watchdog device, and the process that feeds it.
class Fence {
 public:
  using Answer = std::function<void(Result<>)>;
  using NotebookFile = std::shared_ptr<std::string>;

  Fence(Context& context, HostNumber host, Clock clock, DeviceTraits traits, Step reset);
  Fence(const Fence&) = delete;

  // Requests from a daemon. `client` names its connection.
  void arm(Process& daemon, Feeder::Client client, Arming arming, NotebookFile notebook,
           Answer answer);
  // The last daemon must be dead. The file is null if the watchdog is not armed.
  void resume(Process& daemon, Feeder::Client client,
              const std::function<void(Result<NotebookFile>)>& answer);
  void extend(Process& daemon, Feeder::Client client, Time deadline, const Timers& timers);
  Duration shortest_reset() const { return runs_.back().feeder.shortest_reset(); }
  void ping(Process& daemon, Step done);
  void hasten(Process& daemon, Feeder::Client client, std::function<void(Time)> done);
  void disarm(Process& daemon, Feeder::Client client, Step done);

  // When the device will fire if it is not fed, and when it must. kForever while unarmed.
  Instant fires_at() const { return clock_.instant_of(device_.fires_at()); }
  Instant deadline() const { return deadline_; }

  Process& feeder() { return runs_.back().process; }
  void kill_feeder();
  void restart_feeder();
  void power_off();

 private:
  // One start of the feeder.
  struct Run {
    Run(Timeline& timeline, Device& device) : process(timeline), feeder(device) {}

    Process process;
    Feeder feeder;
    NotebookFile notebook;
    std::map<Feeder::Client, Step> on_death;  // Fails the requests that are unanswered.
  };

  Time now() const { return clock_.read(context_.now()); }
  void pump(Run& run);
  void promise(Instant deadline);

  Context& context_;
  const HostNumber host_;
  const Clock clock_;
  DeviceModel device_;
  std::deque<Run> runs_;
  Instant deadline_ = kForever;
  Alarm fire_;
  Alarm overdue_;
  Alarm wake_;
  bool powered_ = true;
};

}  // namespace tenure::sim
