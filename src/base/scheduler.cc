#include "base/scheduler.h"

namespace tenure {

void Wait::await_suspend(std::coroutine_handle<> coroutine) {
  coroutine_ = coroutine;
  if (signal_ != nullptr) listening_ = signal_->waiters_.insert(signal_->waiters_.end(), this);
  if (deadline_ != kNever) scheduler_.enqueue(*this, deadline_);
}

void Wait::unlink() {
  if (queued_) scheduler_.queue_.erase(*queued_);
  if (listening_) signal_->waiters_.erase(*listening_);
  queued_.reset();
  listening_.reset();
}

void Scheduler::run() {
  running_ = true;
  // One reading of the clock bounds the turn, so a busy queue cannot starve the host's I/O.
  const Time start = now();
  while (!queue_.empty() && queue_.begin()->first <= start) {
    Wait& wait = *queue_.begin()->second;
    wait.unlink();
    wait.coroutine_.resume();
  }
  running_ = false;
  wake_ = kNever;
  if (!queue_.empty()) request_wake(queue_.begin()->first);
}

void Scheduler::enqueue(Wait& wait, Time when) {
  wait.queued_ = queue_.emplace(when, &wait);
  if (!running_) request_wake(when);
}

void Scheduler::request_wake(Time when) {
  if (when >= wake_) return;
  wake_ = when;
  env_.wake_at(when == kLongAgo ? now() : when);
}

Signal::~Signal() {
  for (Wait* wait : waiters_) wait->listening_.reset();
}

void Signal::notify() {
  while (!waiters_.empty()) {
    Wait& wait = *waiters_.front();
    wait.unlink();
    scheduler_.enqueue(wait, kLongAgo);
  }
}

void Tasks::spawn(Task<> task) {
  if (tasks_.size() >= sweep_at_) {
    tasks_.remove_if([](const Task<>& old) { return old.done(); });
    sweep_at_ = 2 * tasks_.size() + 8;
  }
  tasks_.emplace_back(std::move(task)).start();
}

}  // namespace tenure
