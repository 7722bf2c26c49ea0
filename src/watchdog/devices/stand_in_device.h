#pragma once

#include <string>

#include "platform/unix_socket.h"
#include "watchdog/devices/device.h"
#include "watchdog/devices/state_file.h"

namespace tenure {

// The feeder's end of a StandInServer. Like a system call, each call blocks until it has taken
// effect, so that the clock read that follows it is never early.
class StandInDevice final : public Device {
 public:
  StandInDevice(asio::io_context& io, std::string path)
      : io_(io), path_(std::move(path)), socket_(io) {}

  static std::string state_path(const std::string& path) { return path + ".state"; }

  Result<> lock() override { return lock_.take(path_ + ".lock"); }
  Result<bool> running() override;
  Result<Seconds> open() override;
  Result<Seconds> set_timeout(Seconds timeout) override;
  Result<> ping() override;
  Result<> stop() override;

 private:
  Result<int64_t> ask(const std::string& request);
  Result<int64_t> read_answer();
  void close();

  asio::io_context& io_;
  std::string path_;
  FeederLock lock_;
  UnixSocket socket_;
};

}  // namespace tenure
