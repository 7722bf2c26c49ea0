#pragma once

#include <vector>

#include "sim/seed/plan.h"
#include "sim/seed/strikes.h"

namespace tenure::sim {

// Chooses a seed's own few kinds of fault, and when and whom they strike.
class Nemesis {
 public:
  Nemesis(World& world, Strikes& strikes, const Plan& plan);

  // May lay a trap for the claim that the host is about to make.
  void host_is_starting(HostNumber host);
  void keep_restarting();
  void stop();

 private:
  void plot_later();
  HostNumber pick_victim();
  void aim_after(HostNumber host, Moment anchor);
  void aim_at_io(HostNumber host, uint32_t most_rounds);
  void aim_at_deadline(HostNumber host);
  void strike(Target target);

  World& world_;
  Random& random_;
  Strikes& strikes_;
  std::vector<Strikes::Kind> kinds_;
  const Duration pace_;
  const double hitting_claims_;
  bool stopped_ = false;
};

}  // namespace tenure::sim
