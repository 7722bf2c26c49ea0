#pragma once

#include <map>

#include "sim/seed/contents.h"
#include "sim/story.h"

namespace tenure::sim {

// An operator who votes disks out and back in, and faults that are aimed at each step as it is
// posted.
class Voting {
 public:
  Voting(World& world, Story& story, ContentFaults& contents);

  // It goes on noting when a disk has no vote, as hosts ride out less meanwhile.
  void stop();

 private:
  void plan_later();
  void give_a_command();
  void ambush_the_dead();
  void keep_watching();
  void interrupt(HostNumber leader, DiskNumber disk);
  void strike(HostNumber leader, DiskNumber disk);
  void lose_power();
  void restore_a_voter(DiskNumber voter);
  void wake_a_sleeper(DiskNumber voter);
  Duration fence() const { return world_.setup().timers.fence; }
  Duration length() { return random_.any_scale(100ms, 2 * fence()); }

  World& world_;
  Story& story_;
  ContentFaults& contents_;
  Random& random_ = world_.context().random;
  const double interrupting_ = random_.pick({0.05, 0.2, 0.5});
  std::map<DiskNumber, Storage> backups_;  // From before the last command.
  tenure::Step newest_;
  DiskNumber disk_ = 0;   // The last that was to be voted out.
  Instant calm_until_{};  // Nothing else is aimed at the votes during an ambush.
  bool stopped_ = false;
};

// Once the faults have ended: a disk that does not vote on some host, if any. The operator adds
// those that are kept out, and the rest must return by themselves.
std::string disk_without_a_vote(World& world);

}  // namespace tenure::sim
