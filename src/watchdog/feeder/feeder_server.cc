#include "watchdog/feeder/feeder_server.h"

#include <algorithm>
#include <condition_variable>

#include "platform/processes.h"

namespace tenure {

FeederServer::FeederServer(EventLoop& loop, UnixAcceptor acceptor, Device& device)
    : loop_(loop),
      device_(device),
      feeder_(device),
      listener_(loop.io(), std::move(acceptor),
                [this](UnixSocket socket) { on_accept(std::move(socket)); }),
      alarm_(loop.io(), [this] { run_steps(); }),
      standby_(std::bind_front(&FeederServer::stand_by, this)) {}

void FeederServer::stop_when_unarmed() {
  stopping_ = true;
  if (feeder_.owner()) loop_.log(LogLevel::kWarning, "armed, so stopping once the daemon disarms");
  run_steps();
}

FeederServer::Situation FeederServer::situation() const {
  const std::lock_guard lock(mutex_);
  const auto owner = feeder_.owner();
  return {.armed = owner.has_value(),
          .daemon_gone = owner && !clients_.contains(*owner),
          .overdue = feeder_.overdue(host_now()),
          .trouble = feeder_.trouble()};
}

void FeederServer::on_accept(UnixSocket socket) {
  if (clients_.size() >= kMostConnections) {
    clients_.erase(std::ranges::find_if(
        clients_, [&](const auto& oldest) { return oldest.first != feeder_.owner(); }));
  }
  const Client client = next_client_++;
  const auto on_line = [this, client](std::string_view line) {
    answer(client, Command::parse(line));
  };
  clients_[client] =
      std::make_unique<LineSocket>(std::move(socket), on_line, [this, client] { on_end(client); });
}

void FeederServer::on_end(Client client) {
  clients_.erase(client);
  if (client != feeder_.owner()) return;
  loop_.log(LogLevel::kWarning,
            "the daemon has gone without disarming, so this host will be reset unless it resumes");
}

void FeederServer::answer(Client client, const Command& command) {
  LineSocket& socket = *clients_.at(client);
  if (command.is("check", 0)) {
    const auto as_number = [](bool real) { return int64_t{real}; };
    return socket.send(format_answer(check_device().map(as_number)));
  }
  if (command.is("resume", 0)) {
    if (!feeder_.owner()) return socket.send("ok");
    const Result<> passed = pass_on(client);
    return socket.send(format_answer(passed), passed ? incarnation_.notebook() : -1);
  }
  const bool was_armed = feeder_.owner().has_value();
  const Result<> result = serve(client, command);
  if (!feeder_.owner()) {
    incarnation_ = {};
  } else if (!was_armed) {
    incarnation_ = {socket.fd(), socket.take_file()};
  }
  run_steps();
  std::unique_lock lock(mutex_);
  std::optional<Duration> time;
  if (command.verb == "arm") time = feeder_.shortest_reset();
  if (command.verb == "hasten") time = feeder_.deadline().time_since_epoch();
  lock.unlock();
  socket.send(result && time ? format_answer(Result<int64_t>(time->count()))
                             : format_answer(result));
}

// A daemon may wait a fence time before it arms, so what would refuse it then is asked now.
Result<bool> FeederServer::check_device() {
  Result<bool> real = device_.check_set_up();
  if (!real.value_or(false) || feeder_.owner()) return real;
  return device_.running().and_then([&](bool) { return real; });
}

Result<> FeederServer::pass_on(Client successor) {
  if (clients_.contains(*feeder_.owner())) {
    return failure("the watchdog is armed for another daemon, which is still running");
  }
  return incarnation_.pass_to(clients_.at(successor)->fd())
      .and_then([&] {
        const std::lock_guard lock(mutex_);
        return feeder_.pass_on(successor);
      })
      .map([&] { loop_.log(LogLevel::kInfo, "resumed by a new daemon"); });
}

Result<> FeederServer::serve(Client client, const Command& command) {
  const std::vector<int64_t>& numbers = command.numbers;
  if (command.is("extend", 1)) {
    const std::lock_guard lock(mutex_);
    return feeder_.extend(client, Time(Duration(numbers[0])), host_now());
  }
  if (command.is("retime", 2)) {
    const std::lock_guard lock(mutex_);
    return feeder_.retime(client, Duration(numbers[0]), Seconds(numbers[1]));
  }
  if (command.is("ping", 0)) return {};
  if (command.is("hasten", 0)) {
    return complete("hastened", [&](auto done) { feeder_.hasten(client, done); });
  }
  if (command.is("disarm", 0)) {
    return complete("disarmed", [&](auto done) { feeder_.disarm(client, done); });
  }
  if (!command.is("arm", 5)) return failure("unknown request");
  if (stopping_) return failure("tenure-watchdog is stopping");
  const Arming arming{.deadline = Time(Duration(numbers[0])),
                      .fence = Duration(numbers[1]),
                      .least = Seconds(numbers[2]),
                      .most = Seconds(numbers[3]),
                      .renew = Duration(numbers[4])};
  return complete("armed", [&](auto done) { feeder_.arm(client, arming, host_now(), done); });
}

// Arming and disarming wait for nothing but the device, so they end within one run of steps.
Result<> FeederServer::complete(std::string_view outcome,
                                const std::function<void(Feeder::Done)>& start) {
  const auto owner = feeder_.owner();
  Result<> result;
  {
    const std::lock_guard lock(mutex_);
    start([&](Result<> ended) { result = std::move(ended); });
    step_while_due();
  }
  run_steps();
  if (feeder_.owner() != owner) loop_.log(LogLevel::kInfo, outcome);
  return result;
}

void FeederServer::step_while_due() {
  for (Time now = host_now(); now >= feeder_.due(); now = host_now()) feeder_.step(now);
}

void FeederServer::stand_by(const std::stop_token& stop) {
  block_all_signals();
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex_);
  while (!stopped.wait_for(lock, stop, Feeder::kInterval, [&] { return stop.stop_requested(); }))
    step_while_due();
}

void FeederServer::run_steps() {
  std::unique_lock lock(mutex_);
  step_while_due();
  const Time due = feeder_.due();
  const std::string trouble = feeder_.trouble();
  lock.unlock();
  alarm_.set(due);
  if (stopping_ && !feeder_.owner()) loop_.stop();
  if (trouble == logged_trouble_) return;
  logged_trouble_ = trouble;
  if (logged_trouble_.empty()) return loop_.log(LogLevel::kInfo, "the reset is called off");
  loop_.log(LogLevel::kError, "this host is about to be reset: " + logged_trouble_);
}

}  // namespace tenure
