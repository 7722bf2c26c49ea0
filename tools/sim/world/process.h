#pragma once

#include <algorithm>
#include <list>

#include "sim/world/timeline.h"

namespace tenure::sim {

// A single-threaded program that can be frozen or killed between any two instructions.
//
// A step cannot be suspended halfway. So one that is frozen runs on to its end, with the clock
// already at the thaw, and what it emits is held until then. It takes no input meanwhile, so
// nobody can tell the difference.
class Process {
 public:
  explicit Process(Timeline& timeline) : timeline_(timeline) {}
  Process(const Process&) = delete;

  bool alive() const { return alive_; }
  bool running() const { return alive_ && !frozen_; }
  // The true time, as the step that is running has it.
  Instant now() const { return std::max(timeline_.now(), thaw_); }
  // How long it has been frozen, in all.
  Duration time_lost() const { return time_lost_; }

  // Gives the process something to do, as soon as it runs. Not to be called from a process.
  template <typename Input>
  void run(Input&& input) {
    take(inputs_, std::forward<Input>(input));
  }
  template <typename Input>
  void after(Duration delay, Input input) {
    timeline_.after(delay, [this, input = std::move(input)]() mutable { run(std::move(input)); });
  }

  // Acts on the world outside the process.
  template <typename Output>
  void emit(Output&& output) {
    take(outputs_, std::forward<Output>(output));
  }
  // Messages arrive in order, and outlive their sender.
  void send(Process& receiver, Step message);

  void freeze(Duration length);
  void kill();

 private:
  template <typename Action>
  void take(std::list<Step>& backlog, Action&& action) {
    if (running()) {
      action();
    } else if (alive_) {
      backlog.emplace_back(std::forward<Action>(action));
    }
  }
  void thaw();

  Timeline& timeline_;
  bool alive_ = true;
  bool frozen_ = false;
  Instant thaw_{};
  Duration time_lost_{};
  std::list<Step> outputs_;
  std::list<Step> inputs_;
};

}  // namespace tenure::sim
