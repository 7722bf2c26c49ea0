#include "watchdog/feeder/feeder_client.h"

#include <asio/post.hpp>
#include <thread>

#include "watchdog/messages.h"

namespace tenure {
namespace {

// A daemon that has been killed, or has begun to exec, takes a moment to close its connection.
constexpr Duration kPatienceWithPredecessor = 2s;
constexpr Duration kAskAgainAfter = 5ms;

}  // namespace

Result<std::unique_ptr<FeederClient>> FeederClient::connect(EventLoop& loop,
                                                            const std::string& path) {
  std::unique_ptr<FeederClient> client(new FeederClient(loop, path));
  return client->reconnect().map([&] { return std::move(client); });
}

Result<FileDescriptor> FeederClient::resume() {
  for (const Time limit = loop_.now() + kPatienceWithPredecessor;;) {
    const Result<int64_t> answer = ask_and_wait("resume");
    if (answer && socket_) {
      FileDescriptor notebook = socket_->take_file();
      armed_ = static_cast<bool>(notebook);
      return notebook;
    }
    if (!socket_) return failure("tenure-watchdog has gone from {}", path_);
    if (loop_.now() >= limit) return failure("{}", answer.error());
    std::this_thread::sleep_for(kAskAgainAfter);
  }
}

// An upgrade leaves the feeder running, and an earlier one may trust a device that is late.
Result<bool> FeederClient::check_set_up() {
  const Result<int64_t> real = ask_and_wait("check");
  stand_in_ = real && *real == 0;
  if (real) return !stand_in_;
  if (real.error() != "unknown request") return failure("{}", real.error());
  return failure(
      "tenure-watchdog is of an earlier release. Run: systemctl restart tenure-watchdog");
}

void FeederClient::arm(Time deadline, const Timers& timers, std::function<void(Result<>)> done) {
  if (!socket_) std::ignore = reconnect();  // ask() reports a failure.
  timers_ = timers;
  ask(
      fmt::format("arm {} {} {} {} {}", deadline.time_since_epoch().count(), timers.fence.count(),
                  timers.watchdog_least.count(), timers.watchdog_most.count(),
                  timers.renew.count()),
      [this, done = std::move(done)](const Result<int64_t>& armed) {
        armed_ |= armed.has_value();
        shortest_reset_ = Duration(armed.value_or(0));
        done(armed.map([](int64_t) {}));
      },
      notebook_);
}

void FeederClient::extend(Time deadline, const Timers& timers) {
  const auto log_failure = [this](const Result<int64_t>& answer) {
    if (!answer) loop_.log(LogLevel::kError, "cannot extend the fence deadline: " + answer.error());
  };
  if (std::exchange(timers_, timers) != timers)
    ask(fmt::format("retime {} {}", timers.fence.count(), timers.watchdog_most.count()),
        log_failure);
  ask(fmt::format("extend {}", deadline.time_since_epoch().count()), log_failure);
}

void FeederClient::ping(std::function<void()> done) {
  ask("ping", [done = std::move(done)](const Result<int64_t>&) { done(); });
}

void FeederClient::hasten(std::function<void(Result<Time>)> done) {
  ask("hasten", [done = std::move(done)](const Result<int64_t>& answer) {
    done(answer.map([](int64_t deadline) { return Time(Duration(deadline)); }));
  });
}

void FeederClient::disarm(std::function<void()> done) {
  ask("disarm", [this, done = std::move(done)](const Result<int64_t>& disarmed) {
    if (armed_ && !disarmed) {
      return loop_.log(LogLevel::kError, "cannot disarm the watchdog: " + disarmed.error());
    }
    armed_ = false;
    done();
  });
}

Result<> FeederClient::reconnect() {
  auto socket = connect_unix(loop_.io(), path_);
  if (!socket) return failure("{}. Is tenure-watchdog running?", socket.error());
  socket_ = std::make_unique<LineSocket>(
      std::move(*socket), [this](std::string_view line) { on_answer(line); },
      [this] { on_lost(); });
  return {};
}

void FeederClient::ask(const std::string& request, const Answered& answered, int file) {
  // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): it loses track of std::function.
  if (!socket_) return fail_later(answered);
  asked_.push_back(answered);
  socket_->send(request, file);
}

Result<int64_t> FeederClient::ask_and_wait(const std::string& request) {
  std::optional<Result<int64_t>> answer;
  ask(request, [&](Result<int64_t> given) { answer = std::move(given); });
  loop_.run_until([&] { return answer.has_value(); });
  return *answer;
}

void FeederClient::fail_later(Answered answered) {
  asio::post(loop_.io(), lifetime_.guard([this, answered = std::move(answered)] {
    answered(failure("tenure-watchdog has gone from {}", path_));
  }));
}

void FeederClient::on_answer(std::string_view line) {
  if (asked_.empty()) return on_lost();
  const Answered answered = std::move(asked_.front());
  asked_.pop_front();
  answered(parse_answer(line));
}

void FeederClient::on_lost() {
  socket_.reset();
  if (armed_) loop_.log(LogLevel::kError, "lost tenure-watchdog, so this host will be reset");
  for (const Answered& answered : std::exchange(asked_, {})) fail_later(answered);
}

}  // namespace tenure
