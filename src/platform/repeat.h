#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "platform/processes.h"

namespace tenure {

// A thread that does the work after each `period`, until it is destroyed.
inline std::jthread repeat_every(std::chrono::nanoseconds period, std::function<void()> work) {
  return std::jthread([period, work = std::move(work)](const std::stop_token& stop) {
    block_all_signals();
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (!stopped.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) work();
  });
}

}  // namespace tenure
