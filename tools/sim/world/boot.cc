#include "sim/world/boot.h"

#include <utility>

namespace tenure::sim {

Boot::Boot(Context& context, BootName name, std::deque<Array>& arrays, BootOptions options)
    : context_(context),
      name_(name),
      arrays_(arrays),
      options_(std::move(options)),
      started_(context.now()),
      clock_(Time(context.random.any_scale(1s, 1000h)), options_.clock_rate),
      fence_(context, name.host, clock_, options_.watchdog,
             [this] { power_off(judge::Why::kReset); }) {
  add_daemon().start();
  clients_.emplace(context_, name_, arrays_, daemon());
}

Daemon& Boot::add_daemon() {
  const auto take_head_start = [this](ClusterId id) -> std::optional<Duration> {
    const auto given = context_.head_starts.extract(id);
    if (!given) return std::nullopt;
    return context_.now() - given.mapped();
  };
  return daemons_.emplace_back(context_, name_, clock_, arrays_, fence_,
                               NodeConfig{.host_name = options_.name,
                                          .host_id = options_.host_id,
                                          .demands_identities = options_.demands_identities,
                                          .follows_cordons = options_.follows_cordons,
                                          .take_head_start = take_head_start,
                                          .vote_out_after = options_.vote_out_after},
                               [this] { stop_holders(); });
}

tenure::Step Boot::step() {
  if (daemon().process().alive() && daemon().started()) last_step_ = daemon().node().step();
  return last_step_;
}

void Boot::freeze_clients(Duration length) { clients().process().freeze(length); }

void Boot::sever(DiskNumber disk, Duration delay) {
  daemon().connection(disk).sever(delay);
  clients().sever(disk, delay);
}

void Boot::restart_daemon() {
  if (!up_ || daemon().process().alive()) return;
  context_.trace("host {} restarts its daemon", host());
  const Daemon& predecessor = daemon();
  Daemon& successor = add_daemon();
  successor.start_after(predecessor, [this, &successor] {
    // Otherwise it has nothing to do with the clients, who go on writing until the reset.
    if (successor.succeeds() || fence_.deadline() == kForever) clients().reconnect(successor);
    if (clients_ended_) leave(successor);
  });
}

void Boot::stop_holders() {
  if (!context_.hostility.stubborn_holders) clients().kill();
}

void Boot::stop() {
  context_.trace("host {} is told to stop", host());
  clients().shut_down([this] {
    clients_ended_ = true;
    // One that has yet to start will leave by itself.
    if (daemons_.size() > 1 && !daemon().started()) return;
    clients().process().send(daemon().process(), [this, &daemon = daemon()] { leave(daemon); });
  });
}

void Boot::leave(Daemon& daemon) {
  const Result<> leaving = daemon.leave(
      [this, &daemon] { daemon.process().emit([this] { power_off(judge::Why::kStopped); }); });
  if (!leaving) return daemon.process().after(250ms, [this, &daemon] { leave(daemon); });
  // One that could not take over from the last daemon leaves the last word to the watchdog.
  if (daemons_.size() == 1 || daemon.id()) record_down(judge::Why::kStopped);
}

void Boot::power_off(judge::Why why) {
  if (!up_) return;
  context_.trace("host {} is down: {}", host(), judge::name_of(why));
  // A host that leaves in good order is left running, so it must be safe as it is.
  if (why == judge::Why::kStopped && fence_.deadline() != kForever) {
    if (daemons_.size() > 1 && !daemon().succeeds()) return daemon().kill();
    context_.fail("host {} has left, but its watchdog is still armed", host());
  }
  up_ = false;
  if (why == judge::Why::kReset) {
    reset_at_ = context_.now();
    for (const RequestPtr& write : daemon().kept_writes()) stuck_.push_back(write->first);
  }
  fence_.power_off();
  daemon().kill();
  clients().kill();
  // One that has left is still running, and its sessions are as they were.
  if (why != judge::Why::kStopped) context_.sessions.host_is_down(host());
  record_down(why);
}

void Boot::record_down(judge::Why why) {
  if (std::exchange(down_recorded_, true)) return;
  context_.history.add(judge::DownRecord{context_.now(), host(), number(), why});
}

}  // namespace tenure::sim
