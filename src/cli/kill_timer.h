#pragma once

#include <csignal>
#include <cstring>
#include <ctime>
#include <functional>

#include "base/result.h"
#include "base/time.h"

namespace tenure::cli {

// Returns a function that has the kernel kill this process after that long, or never for zero. It
// works on a process that is stopped, and counts time in which the machine sleeps.
inline Result<std::function<void(Duration)>> make_kill_timer() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer{};
  if (timer_create(CLOCK_BOOTTIME, &event, &timer) != 0)
    return failure("cannot make a timer: {}", std::strerror(errno));
  return [timer](Duration after) {
    const itimerspec setting{.it_value = {after / 1s, after % 1s / 1ns}};
    timer_settime(timer, 0, &setting, nullptr);
  };
}

}  // namespace tenure::cli
