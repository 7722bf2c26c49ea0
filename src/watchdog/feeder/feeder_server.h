#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "platform/event_loop.h"
#include "platform/listener.h"
#include "watchdog/feeder/feeder.h"
#include "watchdog/feeder/incarnation.h"
#include "watchdog/line_socket.h"
#include "watchdog/messages.h"

namespace tenure {

// Runs a Feeder on the host's clock, and serves it on a socket.
//
// A socket's buffers come from the kernel, which can keep the loop waiting for seconds when memory
// is short. So a second thread, which uses nothing but the device, makes the feeds that it misses.
class FeederServer {
 public:
  static constexpr size_t kMostConnections = 16;

  FeederServer(EventLoop& loop, UnixAcceptor acceptor, Device& device);

  // Stops the loop as soon as the watchdog is not armed.
  void stop_when_unarmed();

  // What would explain a reset, if one came now.
  struct Situation {
    bool armed = false;
    bool daemon_gone = false;
    bool overdue = false;  // As in Feeder.
    std::string trouble;   // As in Feeder.
  };
  Situation situation() const;

 private:
  using Client = Feeder::Client;

  void on_accept(UnixSocket socket);
  void on_end(Client client);
  void answer(Client client, const Command& command);
  Result<> serve(Client client, const Command& command);
  Result<bool> check_device();
  Result<> pass_on(Client successor);
  Result<> complete(std::string_view outcome, const std::function<void(Feeder::Done)>& start);
  void run_steps();
  void step_while_due();
  void stand_by(const std::stop_token& stop);

  EventLoop& loop_;
  Device& device_;
  // For `feeder_`, but for its owner, which only the loop changes. No socket is used under it.
  mutable std::mutex mutex_;
  Feeder feeder_;
  std::map<Client, std::unique_ptr<LineSocket>> clients_;
  Client next_client_ = 1;
  ArmedIncarnation incarnation_;  // While armed.
  std::string logged_trouble_;
  bool stopping_ = false;
  Listener listener_;
  Alarm alarm_;
  std::jthread standby_;
};

}  // namespace tenure
