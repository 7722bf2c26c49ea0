#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "platform/event_loop.h"
#include "platform/lifetime.h"
#include "protocol/watchdog.h"
#include "watchdog/line_socket.h"

namespace tenure {

// The daemon's connection to tenure-watchdog. Destroying it does not disarm.
//
// If the connection is lost while armed, that is logged, the host will be reset, and disarm()
// never ends. If it is lost while unarmed, arm() connects again.
class FeederClient final : public Watchdog {
 public:
  // Fails if no feeder listens at `path`.
  static Result<std::unique_ptr<FeederClient>> connect(EventLoop& loop, const std::string& path);

  // Takes over the incarnation that is armed, and returns its notebook, or no file if none is.
  // It runs the loop for some seconds at most, while the last daemon ends.
  Result<FileDescriptor> resume();
  // As in Device. It runs the loop until the feeder answers.
  Result<bool> check_set_up();
  // Whether that has said that the watchdog is not real.
  bool is_stand_in() const { return stand_in_; }
  // arm() gives the feeder this file, to keep for the next daemon.
  void set_notebook(int file) { notebook_ = file; }

  void arm(Time deadline, const Timers& timers, std::function<void(Result<>)> done) override;
  Duration shortest_reset() const override { return shortest_reset_; }
  void extend(Time deadline, const Timers& timers) override;
  void ping(std::function<void()> done) override;
  void hasten(std::function<void(Result<Time>)> done) override;
  void disarm(std::function<void()> done) override;

  // Whether the feeder has gone while armed.
  bool lost() const { return armed_ && !socket_; }

 private:
  using Answered = std::function<void(Result<int64_t>)>;

  FeederClient(EventLoop& loop, std::string path) : loop_(loop), path_(std::move(path)) {}

  Result<> reconnect();
  void ask(const std::string& request, const Answered& answered, int file = -1);
  Result<int64_t> ask_and_wait(const std::string& request);
  void fail_later(Answered answered);
  void on_answer(std::string_view line);
  void on_lost();

  EventLoop& loop_;
  std::string path_;
  std::unique_ptr<LineSocket> socket_;
  std::deque<Answered> asked_;
  int notebook_ = -1;
  Timers timers_{};  // As the feeder last heard them.
  Duration shortest_reset_{};
  bool armed_ = false;
  bool stand_in_ = false;
  Lifetime lifetime_;
};

}  // namespace tenure
