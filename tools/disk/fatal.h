#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <exception>

namespace tenure::disk {

// The body of each thread. A disk whose file fails cannot keep its promises, so it crashes.
template <typename Body>
void run_or_exit(Body body) {
  try {
    body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "tenure-disk: {}\n", error.what());
    std::_Exit(1);
  }
}

}  // namespace tenure::disk
