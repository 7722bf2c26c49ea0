#include "watchdog/devices/stand_in_server.h"

#include <unistd.h>

#include <fstream>

#include "platform/clock.h"
#include "watchdog/devices/stand_in_device.h"

namespace tenure {
namespace {

// Both words have one length, so that the file changes in place and in one write.
bool write_state(const std::string& device, bool running, std::ios::openmode mode) {
  std::fstream file(StandInDevice::state_path(device), std::ios::out | mode);
  return static_cast<bool>(file << (running ? "active  \n" : "inactive\n") << std::flush);
}

Duration scale(Duration duration, double factor) {
  return from_seconds(to_seconds(duration) * factor);
}

std::string format_timeout(const Result<Seconds>& timeout) {
  return format_answer(timeout.map([](Seconds seconds) -> int64_t { return seconds.count(); }));
}

}  // namespace

Result<std::unique_ptr<StandInServer>> StandInServer::start(asio::io_context& io,
                                                            const std::string& path,
                                                            const Options& options,
                                                            std::function<void()> reset) {
  if (!(options.clock_rate > 0)) return failure("the clock rate must be positive");
  auto acceptor = listen_unix(io, path);
  if (!acceptor) return failure("{}", acceptor.error());
  if (!write_state(path, false, std::ios::trunc)) {
    return failure("cannot write {}", StandInDevice::state_path(path));
  }
  return std::unique_ptr<StandInServer>(
      new StandInServer(io, std::move(*acceptor), path, options, std::move(reset)));
}

StandInServer::StandInServer(asio::io_context& io, UnixAcceptor acceptor, std::string path,
                             const Options& options, std::function<void()> reset)
    : path_(std::move(path)),
      clock_rate_(options.clock_rate),
      start_(host_now()),
      model_([this] { return start_ + scale(host_now() - start_, clock_rate_); }, options.traits),
      reset_(std::move(reset)),
      listener_(io, std::move(acceptor), [this](UnixSocket socket) { on_open(std::move(socket)); }),
      alarm_(io, [this] {
        if (reset_) std::exchange(reset_, {})();
      }) {}

StandInServer::~StandInServer() {
  unlink(path_.c_str());
  unlink(StandInDevice::state_path(path_).c_str());
}

void StandInServer::on_open(UnixSocket socket) {
  const auto on_line = [this](std::string_view line) {
    const std::string answer = serve(Command::parse(line));
    publish();
    opener_->send(answer);
    if (!running()) opener_.reset();
  };
  auto opener = std::make_unique<LineSocket>(std::move(socket), on_line, [this] { on_close(); });
  const Result<Seconds> timeout = model_.open();
  publish();
  opener->send(format_timeout(timeout));
  if (timeout) opener_ = std::move(opener);
}

std::string StandInServer::serve(const Command& command) {
  if (command.is("ping", 0)) return format_answer(model_.ping());
  if (command.is("stop", 0)) return format_answer(model_.stop());
  if (command.is("timeout", 1)) {
    return format_timeout(model_.set_timeout(Seconds(command.numbers[0])));
  }
  return format_answer(Result<>(failure("unknown request")));
}

void StandInServer::on_close() {
  opener_.reset();
  model_.close();
  publish();
}

// Brings the alarm and the state file into line with the model.
void StandInServer::publish() {
  alarm_.set(running() ? start_ + scale(model_.fires_at() - start_, 1 / clock_rate_) : kNever);
  if (std::exchange(published_running_, running()) == running()) return;
  // Feeders refuse a device with no state, which is safer than one with the wrong state.
  if (!write_state(path_, running(), std::ios::in)) {
    unlink(StandInDevice::state_path(path_).c_str());
  }
}

}  // namespace tenure
