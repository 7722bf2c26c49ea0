#pragma once

#include "sim/seed/contents.h"
#include "sim/seed/load.h"
#include "sim/seed/plan.h"
#include "sim/story.h"

namespace tenure::sim {

// One fault at a time, at its worst moment and at the limit of what the timers promise. The audit
// finds the resets that should not have happened.
class Drills {
 public:
  Drills(World& world, Story& story, ContentFaults& contents, Load& load, const Plan& plan)
      : world_(world),
        story_(story),
        contents_(contents),
        load_(load),
        plan_(plan),
        random_(world.context().random) {}

  void run();

 private:
  void stall_every_array();
  void hang_a_host();
  void blip_every_path();
  void lose_a_minority();
  void fail_over();
  void fail_over_past_a_lost_array();
  void roll_back_unseen();
  void ambush();

  HostNumber at_some_phase();
  void quieten();
  Ask ask_for(const std::string& lease, Duration wait) const;
  bool take(HostNumber host, const std::string& lease, Duration wait = 2s);

  World& world_;
  Story& story_;
  ContentFaults& contents_;
  Load& load_;
  const Plan& plan_;
  Random& random_;
};

}  // namespace tenure::sim
