#include "sim/world/boot.h"

#include <utility>

namespace tenure::sim {

Boot::Session::Session(Boot& boot)
    : daemon(boot.context_, boot.name_, boot.clock_, boot.arrays_, boot.fence_,
             {boot.options_.name, boot.options_.host_id}, [&boot] { boot.stop_holders(); }),
      clients(boot.context_, boot.name_, boot.arrays_, daemon) {}

Boot::Boot(Context& context, BootName name, std::deque<Array>& arrays, BootOptions options)
    : context_(context),
      name_(name),
      arrays_(arrays),
      options_(std::move(options)),
      started_(context.now()),
      clock_(Time(context.random.any_scale(1s, 1000h)), options_.clock_rate),
      fence_(context, name.host, clock_, options_.watchdog,
             [this] { power_off(judge::Why::kReset); }) {
  sessions_.emplace_back(*this);
}

void Boot::freeze_clients(Duration length) {
  for (Session& session : sessions_) session.clients.process().freeze(length);
}

void Boot::sever(DiskNumber disk, Duration delay) {
  daemon().connection(disk).sever(delay);
  for (Session& session : sessions_) session.clients.sever(disk, delay);
}

void Boot::restart_daemon() {
  if (!up_ || daemon().process().alive()) return;
  context_.trace("host {} restarts its daemon", host());
  sessions_.emplace_back(*this);
}

void Boot::stop_holders() {
  if (!context_.hostility.stubborn_holders) clients().kill();
}

void Boot::stop() {
  context_.trace("host {} is told to stop", host());
  Session& session = sessions_.back();
  session.clients.shut_down([this, &session] {
    session.clients.process().send(session.daemon.process(),
                                   [this, &session] { leave(session.daemon); });
  });
}

void Boot::leave(Daemon& daemon) {
  const Result<> leaving = daemon.leave(
      [this, &daemon] { daemon.process().emit([this] { power_off(judge::Why::kStopped); }); });
  if (!leaving) return daemon.process().after(250ms, [this, &daemon] { leave(daemon); });
  // An earlier daemon's clients may still hold leases, and then the watchdog has the last word.
  // But then this daemon could not have armed, and so has no ID.
  if (sessions_.size() == 1 || daemon.id()) record_down(judge::Why::kStopped);
}

void Boot::power_off(judge::Why why) {
  if (!up_) return;
  context_.trace("host {} is down: {}", host(), judge::name_of(why));
  // A host that leaves in good order is left running, so it must be safe as it is.
  if (why == judge::Why::kStopped && fence_.deadline() != kForever) {
    if (sessions_.size() > 1) return daemon().kill();
    context_.fail("host {} has left, but its watchdog is still armed", host());
  }
  up_ = false;
  if (why == judge::Why::kReset) reset_at_ = context_.now();
  fence_.power_off();
  for (Session& session : sessions_) {
    session.daemon.kill();
    session.clients.kill();
  }
  record_down(why);
}

void Boot::record_down(judge::Why why) {
  if (std::exchange(down_recorded_, true)) return;
  context_.history.add(judge::DownRecord{context_.now(), host(), number(), why});
}

}  // namespace tenure::sim
