#pragma once

#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <iostream>

namespace tenure::libvirt {

inline void let_it_begin() { std::cout << '\0' << std::flush; }

// Whether the call has returned by then, or libvirtd has ended.
inline bool is_over_within(std::chrono::milliseconds wait) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, static_cast<int>(wait.count())) > 0;
}

// Returns when libvirtd's call has. False if libvirtd ended in the middle of it.
inline bool let_it_run() {
  let_it_begin();
  return std::cin.get() == '\0';
}

}  // namespace tenure::libvirt
