#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>

#include "platform/alarm.h"
#include "platform/listener.h"
#include "watchdog/devices/device_model.h"
#include "watchdog/line_socket.h"
#include "watchdog/messages.h"

namespace tenure {

// Plays one host's watchdog device, for one boot. It costs two descriptors and no thread.
// Use it from the thread that runs `io`, and keep that thread free: feeders wait for its answers.
class StandInServer {
 public:
  struct Options {
    double clock_rate = 1;  // The host's, against this process's.
    DeviceTraits traits;
  };

  // Serves the socket `path` and keeps the file `path`.state, and removes both when destroyed.
  // `reset` runs at most once, when the timer fires, and may destroy the server.
  static Result<std::unique_ptr<StandInServer>> start(asio::io_context& io, const std::string& path,
                                                      const Options& options,
                                                      std::function<void()> reset);
  ~StandInServer();

  bool running() const { return model_.fires_at() != kNever; }

 private:
  StandInServer(asio::io_context& io, UnixAcceptor acceptor, std::string path,
                const Options& options, std::function<void()> reset);

  void on_open(UnixSocket socket);
  std::string serve(const Command& command);
  void on_close();
  void publish();

  std::string path_;
  double clock_rate_;
  Time start_;
  DeviceModel model_;
  std::function<void()> reset_;
  bool published_running_ = false;
  std::unique_ptr<LineSocket> opener_;
  Listener listener_;
  Alarm alarm_;
};

}  // namespace tenure
