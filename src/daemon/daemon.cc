#include "daemon/daemon.h"

#include <asio/post.hpp>

#include "daemon/reset_note.h"
#include "images/renames.h"
#include "platform/ready.h"

namespace tenure {

Daemon::Daemon(EventLoop& loop, OwnDisks& disks, Watchdog& watchdog, const NodeConfig& config,
               EventFile& events, Restarting restarting)
    : loop_(loop),
      disks_(disks),
      events_(events),
      restarting_(std::move(restarting)),
      host_(
          loop, disks.addresses(), watchdog, config, events,
          {.expired = [this] { server_.stop_holders(); },
           .ended = [this](Result<> outcome) { end(std::move(outcome)); },
           .restart = std::bind_front(&Daemon::restart, this),
           .has_restarted_for = std::bind_front(&Successor::was_run_for, &restarting_.successor)}),
      server_(loop, host_, disks.addresses()) {
  disks_.on_move([this] {
    if (protector_) protector_->set_lock_disks(disks_.routes().addresses);
  });
  host_.rescuers().set_socket(restarting_.heritage.socket);
  host_.image_finder().set_network_disks_counted(disks.has_uncounted_queue());
  host_.image_finder().set_rule_for_names(rule_for_names(config));
}

void Daemon::explain_resets(const std::string& state_dir) {
  witness_.emplace(loop_, Notes(state_dir), Author::kDaemon, [this] {
    return reset_note(host_.vitals(), restarting_.feeder.lost(), loop_.now());
  });
  witness_->recall(
      [this](const Reset& reset) { host_.set_last_reset(reset.sentence, reset.last_boot); });
}

void Daemon::note_pulses(const std::string& state_dir) {
  pulse_noter_.emplace(loop_, SeenClusters(state_dir), [this] { return host_.vitals(); });
}

Result<> Daemon::run(const Opening& opening, std::vector<std::string> unapplied) {
  // A host that cannot serve must not join.
  const auto opened_first = opening.succeeds ? std::nullopt : std::optional(opening.run());
  if (opened_first && !*opened_first) return failure("{}", opened_first->error());
  if (Result<> restored = server_.restore(); !restored) return restored;
  if (protector_) protector_->start();
  if (protector_) disks_.before_opening(protector_->opener_of_lock_disks());
  tasks_.spawn(hold_clients_until_fit());
  const auto note_opened = [=, this](const Result<Opening::Outcome>& opened) {
    if (opened) return take_clients(*opened, unapplied);
    outcome_ = failure("{}", opened.error());
    loop_.stop();
  };
  if (opened_first) {
    note_opened(*opened_first);
  } else {
    opener_.run(IoThreads::Turn::kFirst,
                [=] { return std::bind_front(note_opened, opening.run()); });
  }
  loop_.run();
  return outcome_;
}

void Daemon::take_clients(const Opening::Outcome& opened, std::vector<std::string> unapplied) {
  std::ranges::copy(opened.unapplied, std::back_inserter(unapplied));
  for (const std::string& setting : unapplied)
    loop_.log(LogLevel::kError, "not applied: " + setting);
  for (const std::string& warning : opened.warnings) loop_.log(LogLevel::kWarning, warning);
  host_.set_unapplied(std::move(unapplied));
  listener_ = opened.listener;
  server_.listen(UnixAcceptor(loop_.io(), asio::local::stream_protocol(), listener_));
  await_signal();
  hold_back_signals(false);
  events_.note_listening();
  notify_ready(loop_.io());
  if (!late_askers_.empty()) begin_restart();
}

// A client may be what has crashed the last daemons, and more crashes now would reset the host.
Task<> Daemon::hold_clients_until_fit() {
  constexpr Duration kLookEvery = 50ms;
  const auto is_unfit = [this] { return !host_.expired() && host_.vitals().regains_slots; };
  if (!is_unfit()) co_return;
  server_.set_held(true);
  // Until there is a socket, clients are refused, and do not wait.
  while (is_unfit() && listener_ < 0) co_await loop_.scheduler().sleep(kLookEvery);
  loop_.log(LogLevel::kWarning, "after several crashes, clients wait until the disks have drained");
  while (is_unfit()) co_await loop_.scheduler().sleep(kLookEvery);
  server_.set_held(false);
}

void Daemon::await_signal() {
  signals_.async_wait([this](const asio::error_code& error, int signal) {
    if (error) return;
    if (signal == SIGUSR2) {
      restart("", [](const std::string&) {});
    } else if (const Result<> leaving = host_.leave([] {}); !leaving) {
      loop_.scheduler().log(LogLevel::kWarning, "refusing to stop: {}", leaving.error());
    }
    await_signal();
  });
}

void Daemon::restart(std::string request, Host::Refused refused) {
  late_askers_.push_back({std::move(request), std::move(refused)});
  // A holder can ask through its door before there is a listener to pass on.
  if (restart_askers_.empty() && listener_ >= 0) begin_restart();
}

void Daemon::begin_restart() {
  restart_askers_.swap(late_askers_);
  loop_.log(LogLevel::kInfo, "restarting, if the installed program can take over");
  restarting_.heritage.routes = disks_.routes();
  restarting_.heritage.needs_level_2 = restarting_.notes.bars_older_releases();
  restarting_.heritage.take_from(host_.vitals());
  restarting_.successor.vet(restarting_.heritage, [this](const Result<>& fit) {
    if (!fit) return refuse_restart(fit.error());
    host_.pause([this](const Result<>& paused) {
      if (!paused) return refuse_restart(paused.error());
      // Outside the scheduler, no lease is between its win and its grant.
      asio::post(loop_.io(), [this] { exec(); });
    });
  });
}

// Without it, the next daemon would not even know which holders to stop at the expiry.
Result<> Daemon::check_notebook() const {
  if (!restarting_.notes.sound()) return failure("there was no memory to keep the notebook");
  if (restarting_.notes.bars_older_releases() && !restarting_.heritage.needs_level_2)
    return failure(
        "the cluster has shut release 0.4.1 out since the program was vetted: try again");
  if (restarting_.feeder.lost())
    return failure("tenure-watchdog has died with the notebook, so this host will be reset");
  return {};
}

void Daemon::exec() {
  loop_.flush_log();
  host_.notebook().commit();
  std::string requests;
  for (const Asker& asker : restart_askers_) requests += asker.request;
  // The late clients ask the successor themselves.
  const bool again =
      std::erase_if(late_askers_, [](const Asker& asker) { return asker.request.empty(); }) != 0;
  const Result<> replaced = check_notebook().and_then(
      [&] { return restarting_.successor.exec(listener_, requests, again); });
  host_.unpause();
  refuse_restart(replaced.error());
}

void Daemon::refuse_restart(const std::string& why) {
  loop_.scheduler().log(LogLevel::kWarning, "refusing to restart: {}", why);
  for (const Asker& asker : std::exchange(restart_askers_, {})) asker.refused(why);
  if (restart_askers_.empty() && !late_askers_.empty()) begin_restart();
}

void Daemon::end(Result<> outcome) {
  // After a failure, another daemon may resume with the leases.
  if (outcome) std::ignore = note_names_in_use(restarting_.heritage.socket, {});
  server_.dismiss_all(outcome ? "this host has left the cluster" : outcome.error());
  outcome_ = std::move(outcome);
  loop_.stop();
}

}  // namespace tenure
