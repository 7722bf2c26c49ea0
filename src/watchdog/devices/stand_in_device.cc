#include "watchdog/devices/stand_in_device.h"

#include <asio/read_until.hpp>

#include "base/time.h"
#include "watchdog/line_socket.h"
#include "watchdog/messages.h"

namespace tenure {
namespace {

Result<Seconds> to_timeout(int64_t seconds) {
  if (seconds < 1 || Seconds(seconds) > 24h) return failure("the timeout makes no sense");
  return Seconds(seconds);
}

}  // namespace

Result<bool> StandInDevice::running() {
  return lock().and_then([&] { return read_state_file(state_path(path_)); });
}

Result<Seconds> StandInDevice::open() {
  Result<Seconds> timeout = connect_unix(io_, path_)
                                .and_then([&](UnixSocket socket) {
                                  socket_ = std::move(socket);
                                  return read_answer();
                                })
                                .and_then(to_timeout);
  if (timeout) return timeout;
  close();
  return failure("cannot open the watchdog device {}: {}", path_, timeout.error());
}

Result<Seconds> StandInDevice::set_timeout(Seconds timeout) {
  return ask(fmt::format("timeout {}\n", timeout.count())).and_then(to_timeout);
}

Result<> StandInDevice::ping() {
  return ask("ping\n").map([](int64_t) {});
}

Result<> StandInDevice::stop() {
  const Result<int64_t> answer = ask("stop\n");
  close();
  return answer.map([](int64_t) {});
}

// With one short request at a time, the write is never partial and never waits.
Result<int64_t> StandInDevice::ask(const std::string& request) {
  asio::error_code error;
  socket_.write_some(asio::buffer(request), error);
  if (error) return failure("the watchdog device has gone: {}", error.message());
  return read_answer();
}

Result<int64_t> StandInDevice::read_answer() {
  std::string line;
  asio::error_code error = asio::error::interrupted;
  while (error == asio::error::interrupted) {
    asio::read_until(socket_, asio::dynamic_buffer(line, LineSocket::kMostBytes), '\n', error);
  }
  if (error) return failure("the watchdog device has gone: {}", error.message());
  return parse_answer(std::string_view(line).substr(0, line.find('\n')));
}

void StandInDevice::close() { socket_ = UnixSocket(io_); }

}  // namespace tenure
