#pragma once

#include <functional>

#include "sim/world/world.h"

namespace tenure::sim {

// Starts hosts, and starts them again when they go down.
class Caretaker {
 public:
  // `starting` runs just before each start. A careless one clones hosts and configures their IDs.
  Caretaker(World& world, bool careless, std::function<void(HostNumber)> starting);

  // From now on, it starts hosts at once and without mistakes. It also reboots those that can
  // never join as they are.
  void heal();
  void stop() { stopped_ = true; }
  // Whether it may start a host that asks for this ID, and so can use no other.
  bool may_demand(HostId id) const {
    return ids_ == Ids::kOwn ? id <= world_.setup().hosts : ids_ == Ids::kShared && id <= 2;
  }
  // Whether a host asks for the last ID, and that lies behind a gate.
  bool demands_the_last_gate() const {
    return ids_ == Ids::kOwn && world_.setup().layout().has_gate(world_.setup().ids);
  }

 private:
  enum class Ids : uint8_t { kAutomatic, kOwn, kShared };

  void make_round();
  void start(HostNumber host);
  BootOptions pick_options(HostNumber host);
  bool hopeless(Boot& boot);

  World& world_;
  Random& random_;
  std::function<void(HostNumber)> starting_;
  const Ids ids_;
  const bool clones_;
  const double restarting_;  // The chance, in each round.
  bool stopped_ = false;
  Instant healed_ = kForever;
};

}  // namespace tenure::sim
