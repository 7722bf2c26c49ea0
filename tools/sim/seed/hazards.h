#pragma once

#include <string>

#include "sim/story.h"

namespace tenure::sim {

// Storage at the limits of what docs/promises.md covers: disks that lie, disks that are restored
// together, and queues as long as the cluster allows. Faults that strike at random would take these
// past those limits, so each is drawn alone, in a quiet cluster.
class Hazards {
 public:
  // Changes what the hazard needs of the cluster.
  enum class Kind { kRollback, kHiddenRenewals, kSnapshots, kRestore, kBacklog };
  static Kind draw(Random& random, Setup& setup);

  Hazards(World& world, Story& story);

  void run(Kind kind);

 private:
  void move_disks_far_away();
  void show_young_snapshots();
  void roll_back_a_grant();
  void roll_back_the_only_shared_disk();
  void erase_a_return();
  void erase_a_dead_holders_grant();
  void reshuffle(HostId holders_id, DiskNumber stalled);
  void erase_a_host_beside_a_joiner();
  void hide_renewals();
  void show_snapshots();
  void restore_every_disk();
  void die_with_a_backlog();

  const Story::Call& ask(HostNumber host, const std::string& lease, Duration wait);
  bool take(HostNumber host, const std::string& lease);
  void hide(HostNumber host, const Disks& disks, Duration length);
  void wait_some_renewals(uint32_t least);
  const Timers& timers() const { return world_.setup().timers; }

  World& world_;
  Story& story_;
  Random& random_;
  const std::string lease_ = fmt::format("vm-{}", random_.below(100));
  const bool shares_ = random_.chance(0.2);  // Whether the holder only reads.
  HostNumber holder_;
  HostNumber rival_;
  HostNumber witness_;
  // One bare majority is `shared_` with the holder's disks, and the other with the rival's.
  DiskNumber shared_;
  Disks holders_disks_;
  Disks rivals_disks_;
  Disks far_;
};

}  // namespace tenure::sim
