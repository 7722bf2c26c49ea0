#include "platform/event_loop.h"

#include <sys/random.h>

#include <asio/executor_work_guard.hpp>
#include <cerrno>
#include <system_error>

namespace tenure {

EventLoop::EventLoop(const std::string& program, LogLevel least) : log_(program), least_(least) {}

void EventLoop::run() {
  const auto work = asio::make_work_guard(io_);
  io_.restart();
  io_.run();
}

void EventLoop::run_until(const std::function<bool()>& condition) {
  const auto work = asio::make_work_guard(io_);
  while (!condition()) {
    io_.restart();
    io_.run_one();
  }
}

void EventLoop::run_for(Duration time) {
  const auto sleep = [](Scheduler& scheduler, Duration time) -> Task<> {
    co_await scheduler.sleep(time);
  };
  complete(sleep(scheduler_, time));
}

// Every number comes straight from the kernel: a cloned VM would repeat any state that we kept.
uint64_t EventLoop::random() {
  uint64_t value = 0;
  while (getrandom(&value, sizeof value, 0) != sizeof value) {
    if (errno != EINTR) throw std::system_error(errno, std::generic_category(), "getrandom");
  }
  return value;
}

void EventLoop::log(LogLevel level, std::string_view message) {
  if (logs(level)) log_.write(level, message);
}

}  // namespace tenure
