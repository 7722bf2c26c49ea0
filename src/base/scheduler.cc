#include "base/scheduler.h"

#include <algorithm>
#include <utility>

namespace tenure {
namespace {

constexpr Duration kOverslept = 1s;

Task<> run_and_count(Task<> task, size_t& left, Signal& ended) {
  co_await task;
  --left;
  ended.notify();
}

}  // namespace

void Wait::await_suspend(std::coroutine_handle<> coroutine) {
  coroutine_ = coroutine;
  if (deadline_ == kLongAgo) {
    join(scheduler_.ready_);
  } else {
    if (signal_ != nullptr) join(signal_->waiters_);
    if (deadline_ != kNever) timer_ = scheduler_.timers_.emplace(deadline_, this);
  }
  scheduler_.request_wake(deadline_);
}

void Wait::join(List& list) {
  list_ = &list;
  place_ = list.insert(list.end(), this);
}

void Wait::cancel_timer() {
  if (timer_) scheduler_.timers_.erase(*timer_);
  timer_.reset();
}

void Wait::unlink() {
  cancel_timer();
  if (list_ != nullptr) std::exchange(list_, nullptr)->erase(place_);
}

void Scheduler::run() {
  running_ = true;
  // One reading of the clock bounds the turn, so a busy queue cannot starve the host's I/O.
  const Time start = now();
  woke(start);
  due_ = start;
  while (next_due() <= start) {
    Wait& wait = ready_.empty() ? *timers_.begin()->second : *ready_.front();
    wait.unlink();
    wait.coroutine_.resume();
  }
  running_ = false;
  wake_ = kNever;
  due_ = std::max(due_, next_due());
  request_wake(next_due());
}

Time Scheduler::woke(Time now) {
  if (now - kOverslept > due_ && defends("a-freeze-is-noticed")) woke_ = due_ = now;
  return woke_;
}

Time Scheduler::next_due() const {
  if (!ready_.empty()) return kLongAgo;
  return timers_.empty() ? kNever : timers_.begin()->first;
}

void Scheduler::request_wake(Time when) {
  if (running_ || when >= wake_) return;
  wake_ = when;
  env_.wake_at(when == kLongAgo ? now() : when);
}

Signal::~Signal() {
  for (Wait* wait : waiters_) wait->list_ = nullptr;
}

void Signal::notify() {
  if (waiters_.empty()) return;
  Wait::List& ready = scheduler_.ready_;
  for (Wait* wait : waiters_) {
    wait->cancel_timer();
    wait->list_ = &ready;
  }
  ready.splice(ready.end(), waiters_);
  scheduler_.request_wake(kLongAgo);
}

Task<> run_together(Scheduler& scheduler, std::vector<Task<>> tasks) {
  size_t left = tasks.size();
  Signal ended(scheduler);
  Tasks running;
  for (Task<>& task : tasks) running.spawn(run_and_count(std::move(task), left, ended));
  co_await ended.until([&] { return left == 0; });
}

namespace {

using TaskList = std::list<Task<>>;

// A finished task's frame would keep its arguments, and pin the page that a burst has put it on.
Task<> run_and_leave(Task<> task, TaskList& list) {
  struct Leave : std::suspend_always {
    // This destroys the coroutine, which must therefore be suspended.
    void await_suspend(std::coroutine_handle<>) const { list.erase(place); }

    TaskList& list;
    TaskList::iterator place;
  };
  const Leave leave{{}, list, std::prev(list.end())};
  co_await task;
  co_await leave;
}

}  // namespace

void Tasks::spawn(Task<> task) {
  std::ignore = sweep_at_;
  tasks_.emplace_back(run_and_leave(std::move(task), tasks_)).start();
}

}  // namespace tenure
