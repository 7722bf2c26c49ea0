#pragma once

#include <fmt/core.h>

#include <coroutine>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "base/env.h"
#include "base/task.h"
#include "base/time.h"

namespace tenure {

class Scheduler;
class Signal;

// Suspends a coroutine until a deadline or a signal, whichever is first.
class [[nodiscard]] Wait {
 public:
  Wait(Scheduler& scheduler, Signal* signal, Time deadline)
      : scheduler_(scheduler), signal_(signal), deadline_(deadline) {}
  Wait(const Wait&) = delete;
  ~Wait() { unlink(); }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> coroutine);
  void await_resume() const noexcept {}

 private:
  friend class Scheduler;
  friend class Signal;
  using List = std::list<Wait*>;
  using Timers = std::multimap<Time, Wait*>;

  void join(List& list);
  void cancel_timer();
  void unlink();

  Scheduler& scheduler_;
  Signal* signal_;
  Time deadline_;
  std::coroutine_handle<> coroutine_;
  std::optional<Timers::iterator> timer_;
  List* list_ = nullptr;  // Its signal's waiters, or those that are ready.
  List::iterator place_;
};

// Resumes coroutines one at a time, in an order that depends only on the Env's answers.
// It must outlive them.
class Scheduler {
 public:
  explicit Scheduler(Env& env) : env_(env) {}

  // Resumes all that is due. Call it when Env::wake_at asks.
  void run();

  Time now() { return env_.now(); }
  // When this process last came back from a freeze: it then ran over a second after it was due to.
  // The answer may be `now`, as a callback can come before the timers that are late.
  Time woke(Time now);
  WallTime wall_time() { return env_.wall_time(); }
  uint64_t random() { return env_.random(); }
  Duration random_up_to(Duration most) {
    return Duration(random() % (static_cast<uint64_t>(most.count()) + 1));
  }
  void reached(std::string_view branch) { env_.reached(branch); }
  bool defends(std::string_view defence) const { return env_.defends(defence); }
  // Returns whether an invariant holds. If not, the simulator fails the run. A daemon only logs it,
  // since a crash would reset its host, so the caller must refuse what it was about to do.
  [[nodiscard]] bool check(bool holds, std::string_view invariant) {
    if (!holds) log(LogLevel::kError, "bug: it is not true that {}", invariant);
    return holds;
  }

  Wait sleep_until(Time deadline) { return {*this, nullptr, deadline}; }
  Wait sleep(Duration duration) { return sleep_until(now() + duration); }
  // Lets the coroutines that are already due go first.
  Wait yield() { return sleep_until(kLongAgo); }

  template <typename... Args>
  void log(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
    if (env_.logs(level)) env_.log(level, fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  friend class Wait;
  friend class Signal;

  Time next_due() const;
  void request_wake(Time when);

  Env& env_;
  Wait::List ready_;
  Wait::Timers timers_;
  Time wake_ = kNever;
  Time due_ = kNever;  // A process that runs begins a turn by then.
  Time woke_ = kLongAgo;
  bool running_ = false;
};

// A condition variable for coroutines. Waiters must check their condition again.
class Signal {
 public:
  Signal(Scheduler& scheduler) : scheduler_(scheduler) {}
  Signal(const Signal&) = delete;
  ~Signal();

  Wait wait(Time deadline = kNever) { return {scheduler_, this, deadline}; }

  // Returns whether `condition` came true before the deadline.
  template <typename Condition>
  Task<bool> until(Condition condition, Time deadline = kNever) {
    while (!condition()) {
      if (scheduler_.now() >= deadline) co_return false;
      co_await wait(deadline);
    }
    co_return true;
  }

  // Waiters resume later, from Scheduler::run, so it is safe to call anywhere.
  void notify();

 private:
  friend class Wait;

  Scheduler& scheduler_;
  Wait::List waiters_;
};

// Carries a callback's result to a coroutine. Share it, as the coroutine may be cancelled first.
template <typename T>
class Answer {
 public:
  Answer(Scheduler& scheduler) : arrived_(scheduler) {}

  void set(T value) {
    value_.emplace(std::move(value));
    arrived_.notify();
  }

  Task<T> get() {
    if (!value_) co_await arrived_.wait();
    co_return std::move(*value_);
  }

 private:
  std::optional<T> value_;
  Signal arrived_;
};

// Calls `start` with a callback, and returns what that callback gets.
template <typename T, typename Start>
Task<T> await_callback(Scheduler& scheduler, Start start) {
  const auto answer = std::make_shared<Answer<T>>(scheduler);
  start([answer](T value) { answer->set(std::move(value)); });
  co_return co_await answer->get();
}

// Runs the tasks side by side, and returns once all have ended.
Task<> run_together(Scheduler& scheduler, std::vector<Task<>> tasks);

// Runs `task`, and cancels it if it has not ended by the deadline.
template <typename T>
Task<std::optional<T>> with_deadline(Scheduler& scheduler, Time deadline, Task<T> task) {
  std::optional<T> result;
  Signal ended(scheduler);
  Task<> runner = [](Task<T> task, std::optional<T>& result, Signal& ended) -> Task<> {
    result.emplace(co_await task);
    ended.notify();
  }(std::move(task), result, ended);
  runner.start();
  if (!result) co_await ended.wait(deadline);
  co_return std::move(result);
}

// Runs `task`, and cancels it if `needless` comes true first, which `changed` must be told of.
// Returns whether it ran to its end.
template <typename Condition>
Task<bool> unless(Signal& changed, Condition needless, Task<> task) {
  bool ended = false;
  Task<> runner = [](Task<> task, bool& ended, Signal& changed) -> Task<> {
    co_await task;
    ended = true;
    changed.notify();
  }(std::move(task), ended, changed);
  runner.start();
  co_await changed.until([&] { return ended || needless(); });
  co_return ended;
}

// Owns background tasks, and cancels them when destroyed. Declare it after all that they use.
class Tasks {
 public:
  // Runs `task` to its first suspension.
  void spawn(Task<> task);
  // Not to be called from one of the tasks.
  void cancel() { tasks_.clear(); }

 private:
  std::list<Task<>> tasks_;
  size_t sweep_at_ = 8;
};

}  // namespace tenure
