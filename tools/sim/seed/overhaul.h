#pragma once

#include <deque>

#include "sim/seed/plan.h"
#include "sim/story.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {

// Takes a healthy cluster through maintenance. Runs are killed or frozen, hosts try to join
// meanwhile, and a disk may be left out or restored from before.
class Overhaul {
 public:
  Overhaul(World& world, Story& story, const Plan& plan)
      : world_(world), story_(story), plan_(plan), random_(world.context().random) {}

  void run();

 private:
  HostNumber any_host() { return random_.below(plan_.setup.hosts); }
  MaintenanceOptions pick_options();
  void take_leases(HostNumber host);
  void take_hosts_down();
  void disturb_a_run();
  bool finish();
  void bring_back(DiskNumber disk);
  bool start_hosts();
  void demand_service();

  World& world_;
  Story& story_;
  const Plan& plan_;
  Random& random_;
  std::optional<DiskNumber> left_out_;
  // Whether a disk may yet be lost, to a run that wakes late or in some other way.
  bool spare_disk_ = plan_.setup.minority() > 0;
  Cluster cluster_;
  std::deque<Maintainer> runs_;
};

}  // namespace tenure::sim
