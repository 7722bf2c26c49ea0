#pragma once

#include <memory>
#include <optional>

#include "protocol/admin/maintain.h"
#include "protocol/io/movable_disk.h"
#include "sim/world/world.h"

namespace tenure::sim {

// One run of `tenure maintain`, over a host's paths. The run fails if it ends well while a host
// that has joined is up.
class Maintainer {
 public:
  Maintainer(World& world, HostNumber host, MaintenanceOptions options, size_t listed = kMaxDisks)
      : Maintainer(world, host, std::move(options), first_places(listed)) {}
  // The list has gaps for the others.
  Maintainer(World& world, HostNumber host, MaintenanceOptions options, DiskSet listed)
      : world_(world), host_(host), listed_(listed), runtime_(world.start_tool(host)) {
    world.context().trace("maintenance starts on host {}", host);
    options.on_step = [this](const std::string& step) { note(step); };
    process().run([&] { task_.emplace(run(std::move(options))).start(); });
  }
  Maintainer(const Maintainer&) = delete;
  ~Maintainer() { kill(); }

  Process& process() { return runtime_.process(); }
  bool alive() const { return runtime_.process().alive(); }
  void kill() { runtime_.kill(); }

  const std::optional<Chore<Maintained>>& result() const { return result_; }
  bool succeeded() const { return result_ && *result_; }
  bool await(Duration limit = 1h) {
    world_.run_until([this] { return result_ || !alive(); }, limit);
    return succeeded();
  }

  // Runs `action` when its nth write that is no probe has landed. False if it ends first.
  bool upon_write(uint32_t nth, const Step& action,
                  const std::function<Range(DiskNumber)>& probes) {
    Traps& traps = world_.context().traps;
    uint32_t landed = 0;
    Traps::Action count = [&](DiskNumber disk) {
      const bool probe = probes(disk).contains(world_.array(disk).storage().last_written());
      if (!probe && ++landed == nth) return action();
      traps.set(host_, Moment::kWriteLanded, 1, count);
    };
    traps.set(host_, Moment::kWriteLanded, 1, count);
    world_.run_until([&] { return landed == nth || result_; }, 1h);
    if (landed != nth) traps.clear();
    return landed == nth;
  }

 private:
  void note(const std::string& step) {
    world_.context().trace("maintenance: {}", step);
    if (!step.starts_with("no host is running")) return;
    for (const HostNumber host : world_.hosts_up()) {
      if (world_.boot(host)->member() && process().running())
        world_.context().fail("maintenance takes ID {}", *world_.boot(host)->daemon().id());
    }
  }

  Task<> run(MaintenanceOptions options) {
    options.give_head_start = [this](ClusterId id) {
      if (world_.setup().head_start) world_.context().head_starts[id] = world_.now();
    };
    std::vector<Disk*> disks = runtime_.disks();
    MovableDisk gap(runtime_.scheduler());
    disks.resize(std::min(disks.size(), size_t{places_in(listed_).back()} + 1));
    for (size_t place = 0; place < disks.size(); ++place) {
      if (!listed_[place]) disks[place] = &gap;
    }
    result_ = co_await maintain(runtime_.scheduler(), disks, std::move(options));
    note(*result_ ? "done" : result_->error().reason);
    runtime_.process().emit([this] { kill(); });
  }

  World& world_;
  const HostNumber host_;
  const DiskSet listed_;
  Runtime& runtime_;
  std::optional<Chore<Maintained>> result_;
  std::optional<Task<>> task_;
};

}  // namespace tenure::sim
