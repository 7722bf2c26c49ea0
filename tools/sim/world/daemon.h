#pragma once

#include <memory>
#include <optional>

#include "protocol/node.h"
#include "protocol/together.h"
#include "sim/world/conduct.h"
#include "sim/world/fence.h"
#include "sim/world/luns.h"
#include "sim/world/runtime.h"

namespace tenure::sim {

// Which start of which host.
struct BootName {
  HostNumber host = 0;
  judge::Boot boot = 0;
};

// One start of tenured: the production Node, with its conduct watched.
class Daemon final : private Watchdog, private Notebook::Keeper {
 public:
  Daemon(Context& context, BootName name, Clock clock, std::deque<Array>& arrays, Fence& fence,
         NodeConfig config, Step on_expiry);
  // Call one of these, at once. `started` runs in the process when it has a node, if ever.
  void start();
  void start_after(const Daemon& predecessor, Step started);
  bool started() const { return node_ != nullptr; }
  // Whether it took over an armed watchdog.
  bool succeeds() const { return config_.succeeds; }

  Process& process() { return runtime_.process(); }
  Connection& connection(DiskNumber disk) { return runtime_.connections().at(disk); }
  std::vector<RequestPtr> kept_writes();
  // The disk tells of that from now on. No write is lost or sent again.
  void break_a_path(DiskNumber disk) { connection(disk).set_last_path_break(runtime_.now()); }

  // Set once it has joined, and kept when it dies.
  std::optional<HostId> id() const { return id_; }
  Instant joined_at() const { return joined_at_; }
  // It has joined, and has not died, expired or begun to leave.
  Instant first_clock_read_of(const Step& step) { return runtime_.first_clock_read_of(step); }
  bool member() const { return id_ && member_; }
  // Why the node gave up joining, if it did.
  const std::string& fatal_error() const { return fatal_error_; }
  // When a write of its own last landed, on any disk.
  Instant last_landing();

  // These run in the daemon's process, and so do their callbacks.
  Time now() { return runtime_.now(); }
  Scheduler& scheduler() { return runtime_.scheduler(); }
  Node& node() { return *node_; }
  Together& together() { return *together_; }
  Node::RequestId acquire(AcquireRequest request, std::function<void(AcquireResult)> done);
  void release(const std::string& lease, ImageWrites writes, Step done);
  void offer(const std::string& lease, bool clean = false);
  void close_offer(const std::string& lease, Generation generation, const Step& done);
  Result<> leave(Step done);
  void commit() { notebook_->commit(); }

  void kill();

 private:
  void arm(Time deadline, const Timers& timers, std::function<void(Result<>)> done) override;
  Duration shortest_reset() const override { return fence_.shortest_reset(); }
  void extend(Time deadline, const Timers& timers) override;
  void ping(std::function<void()> done) override { fence_.ping(process(), std::move(done)); }
  void hasten(std::function<void(Result<Time>)> done) override;
  void disarm(std::function<void()> done) override;

  void keep(std::string_view log, size_t same) override;

  Step noting_end(const std::string& lease, Step done);
  void make_node();
  void note_join(HostId id);
  std::optional<SectorNo> sector_spared_by_a_disarm();
  void carry_on_for(const Daemon& predecessor);
  NodeEvents events();
  Together::NodeCalls watched_calls();

  Context& context_;
  const BootName name_;
  Fence& fence_;
  const Feeder::Client client_;
  NodeConfig config_;
  Step on_expiry_;
  Runtime runtime_;
  Conduct own_conduct_;
  Conduct* conduct_ = &own_conduct_;  // That of the daemon that joined.
  const Daemon* last_member_ = this;  // The newest of this boot that could have had the notebook.
  Fence::NotebookFile file_ = std::make_shared<std::string>();
  std::optional<Notebook> notebook_;
  std::unique_ptr<DiskPlaces> places_;
  std::unique_ptr<Node> node_;
  std::optional<Together> together_;

  std::optional<HostId> id_;
  Instant joined_at_{};
  bool member_ = true;
  std::string fatal_error_;
};

}  // namespace tenure::sim
