#pragma once

#include <string>

#include "sim/seed/contents.h"
#include "sim/story.h"

namespace tenure::sim {

// A seed's usual load seldom has two hosts in one cell at once. Here they crowd into one row, on
// disks that serve their requests in any order, and that lose only what the cache is made of.
class CacheRaces {
 public:
  // Changes what this needs of the cluster.
  static void prepare(Random& random, Setup& setup);

  CacheRaces(World& world, Story& story);

  void run();

 private:
  void race();
  void race_in_batches();
  void race_with_a_full_row();
  void race_past_a_late_write();
  void race_over_bad_sectors();
  void race_through_a_loss();
  void succeed_a_holder();
  void outlive_a_giver();

  void start_a_race();
  void ask(HostNumber host, const std::string& lease);
  std::string new_name(size_t row = 0);
  HostNumber any_member() { return random_.pick(world_.members()); }
  void die_and_return(HostNumber host);
  void await_vouchers();

  World& world_;
  Story& story_;
  Random& random_ = world_.context().random;
  const Layout layout_ = world_.setup().layout();
  const Duration fence_ = world_.setup().timers.fence;
  const std::string contested_ = new_name();
  const Disks disks_ = world_.all_disks();
};

}  // namespace tenure::sim
