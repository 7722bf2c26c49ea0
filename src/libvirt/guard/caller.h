#pragma once

#include <iostream>

namespace tenure::libvirt {

// Returns when libvirtd's call has. False if libvirtd ended in the middle of it.
inline bool let_it_run() {
  std::cout << '\0' << std::flush;
  return std::cin.get() == '\0';
}

}  // namespace tenure::libvirt
