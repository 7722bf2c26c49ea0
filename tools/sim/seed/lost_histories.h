#pragma once

#include <string>

#include "sim/story.h"

namespace tenure::sim {

// Hosts take one ID in turn, each while a minority of the arrays is down and others have been
// restored. So epochs repeat. Then every array returns, with the last of them still running.
class LostHistories {
 public:
  // Changes what this needs of the cluster.
  static void prepare(Random& random, Setup& setup);

  LostHistories(World& world, Story& story);

  void run();

 private:
  void begin_a_history();
  void end_a_history();
  void bring_back_every_array();

  void restore(DiskNumber disk);
  void start_holder();
  const Story::Call& ask(HostNumber host);
  void expect_a_grant(const Story::Call& call);
  Duration fence() const { return world_.setup().timers.fence; }

  World& world_;
  Story& story_;
  Random& random_;
  std::vector<std::vector<Storage>> copies_;  // Of each disk, the oldest first.
  Disks down_;
  std::string lease_;
};

}  // namespace tenure::sim
