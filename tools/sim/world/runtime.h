#pragma once

#include <deque>

#include "base/scheduler.h"
#include "sim/world/alarm.h"
#include "sim/world/clock.h"
#include "sim/world/connection.h"

namespace tenure::sim {

// A process that runs protocol code: its Env, its scheduler and its disks.
class Runtime final : public Env {
 public:
  Runtime(Context& context, HostNumber host, Clock clock, std::deque<Array>& arrays);
  Runtime(const Runtime&) = delete;

  Time now() override;
  WallTime wall_time() override;
  uint64_t random() override { return context_.random.next(); }
  void wake_at(Time when) override;
  bool logs(LogLevel level) const override;
  void log(LogLevel level, std::string_view message) override;
  void reached(std::string_view branch) override { context_.reach(branch); }
  bool defends(std::string_view defence) const override;

  Process& process() { return process_; }
  Scheduler& scheduler() { return scheduler_; }
  std::deque<Connection>& connections() { return connections_; }
  std::vector<Disk*> disks();
  // Beside those, and not yet opened.
  Connection& add_connection(Array& array) {
    return more_.emplace_back(context_, process_, host_, array);
  }

  // Runs the step, and returns the true time at which it first read its clock.
  Instant first_clock_read_of(const Step& step);
  void kill();

 private:
  void take_turn();

  Context& context_;
  const HostNumber host_;
  const Clock clock_;
  Process process_;
  Scheduler scheduler_;
  Alarm wake_;
  std::deque<Connection> connections_;
  std::deque<Connection> more_;
  Instant first_clock_read_ = kForever;
  uint64_t turns_ = 0;
  Instant counted_from_ = context_.now();
};

}  // namespace tenure::sim
