#pragma once

#include <map>

#include "sim/seed/contents.h"
#include "sim/story.h"

namespace tenure::sim {

// An operator who adds two disks and removes them again, and faults that are aimed at each step as
// it is posted. Every host boots with the list that the cluster was formatted with.
class Resizing {
 public:
  Resizing(World& world, Story& story, ContentFaults& contents);

  // Lets time pass for a few changes.
  void run_and_stop();

 private:
  void plan_later();
  void give_a_command();
  void keep_watching();
  void strike(HostNumber leader);
  void starve_a_victim();
  void restore(DiskNumber disk);
  void wake_a_sleeper();
  void leave_a_bare_majority();
  DiskSet moving() const { return first_places(world_.setup().disks) & ~world_.setup().kept; }
  DiskNumber any_disk() { return random_.below(world_.setup().disks); }
  Duration fence() const { return world_.setup().timers.fence; }
  Duration length() { return random_.any_scale(100ms, 2 * fence()); }
  void later(Duration delay, Step action);

  World& world_;
  Story& story_;
  ContentFaults& contents_;
  Random& random_ = world_.context().random;
  const double interrupting_ = random_.pick({0.1, 0.3, 0.6});
  std::map<DiskNumber, Storage> backups_;
  tenure::Step newest_;
  bool stopped_ = false;
};

// Once the faults have ended, the operator gives each array its place. Says what is left to do.
std::string array_without_a_place(World& world);

}  // namespace tenure::sim
