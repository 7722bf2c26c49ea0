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
  if (poll(&input, 1, static_cast<int>(wait.count())) <= 0) return false;
  std::cin.peek();  // It tells the two apart.
  return true;
}

// Returns when libvirtd's call has. False if libvirtd ended in the middle of it.
inline bool let_it_run() {
  let_it_begin();
  return std::cin.get() == '\0';
}

// Whether one of those has found that libvirtd ended in the middle of its call.
inline bool has_libvirtd_ended() { return std::cin.eof(); }

}  // namespace tenure::libvirt
