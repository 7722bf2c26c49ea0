#pragma once

#include <cstdint>
#include <random>

#include "disk/clock.h"

namespace tenure::disk {

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  uint64_t up_to(uint64_t most) {
    return std::uniform_int_distribution<uint64_t>(0, most)(engine_);
  }
  Span up_to(Span most) { return Span(up_to(most.count())); }
  bool coin() { return up_to(1) == 1; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tenure::disk
