#pragma once

#include "model/cache/sectors.h"
#include "model/virtual_time.h"

namespace tenure::model::cache {

// One run's cluster, work and faults. Runs differ widely, since a fault that is always there hides
// what the others would do. A number with no unit is a probability.
struct Weather {
  explicit Weather(VirtualTime& dice) : dice(dice) {}

  VirtualTime& dice;
  int disks = dice.one_of({1, 1, 3, 3, 3, 5});
  int hosts = dice.one_of({3, 4, 6});
  int open_groups = dice.one_of({1, kGroups});  // The others have gates.
  int plain_groups = dice.one_of({0, 0, 0, 1});  // These have no pages, and are always read.
  int names = dice.one_of({1, 2, kNames});
  bool fingerprints_collide = dice.chance(0.2);

  Duration rest = dice.one_of({5ms, 30ms, 150ms});
  Duration holding = dice.one_of({3ms, 40ms, 500ms});
  double sharing = dice.one_of({0., 0., 0.5});
  double offering = dice.one_of({0., 0.8});
  double calling = dice.one_of({0., 0., 0.3, 1.});
  double full_page = dice.one_of({0., 0., 0., 0.1});

  double slow = dice.one_of({0.01, 0.05, 0.15});
  double failing = dice.one_of({0., 0.005, 0.04});
  double bad = dice.one_of({0., 0., 0.01, 0.08});
  double cut = dice.one_of({0., 0.6, 0.9});
  double dying = dice.one_of({0., 0.05, 0.4});  // Soon after each grant or offer.
  double hearing = dice.one_of({0.05, 0.5});    // Of the verdicts so far, before each request.
  bool forgetful = disks > 1 && dice.chance(0.6);
};

}  // namespace tenure::model::cache
