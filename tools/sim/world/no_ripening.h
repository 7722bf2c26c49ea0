#pragma once

#include "sim/world/world.h"

namespace tenure::sim {

// While one of these lives, claims are granted without ripening, as release 0.4.1 grants them. It
// is for a story about some other defence or wait, which a ripe claim would stand in for, or hide.
class NoRipening {
 public:
  explicit NoRipening(World& world) : off_(world.context().defences_off) { off_.insert(kDefence); }
  NoRipening(const NoRipening&) = delete;
  ~NoRipening() { off_.erase(kDefence); }

 private:
  static constexpr const char* kDefence = "claims-ripen";

  decltype(Context::defences_off)& off_;
};

}  // namespace tenure::sim
