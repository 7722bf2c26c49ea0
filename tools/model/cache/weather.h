#pragma once

#include "model/cache/sectors.h"
#include "model/virtual_time.h"

namespace tenure::model::cache {

// One run's cluster, work and faults. Runs differ widely, since a fault that is always there hides
// what the others would do. A number with no unit is a probability.
struct Weather {
  explicit Weather(VirtualTime& dice) : dice(dice) {}

  VirtualTime& dice;
  // Each makes one part of the rules work hard, and mostly spares the others.
  enum Theme { kRaces, kHandovers, kLosses, kEverything };
  Theme theme = dice.one_of({kRaces, kHandovers, kLosses, kEverything});

  int disks = theme == kEverything ? dice.one_of({1, 3, 5})
              : theme == kLosses   ? dice.one_of({3, 3, 3, 5})
                                   : dice.one_of({1, 1, 1, 3});
  int hosts = dice.one_of({3, 4, 6});
  int open_groups = dice.one_of({1, kGroups});  // The others have gates.
  int names = dice.one_of({1, 2, kNames});
  bool fingerprints_collide = dice.chance(0.2);

  Duration rest = dice.one_of({5ms, 40ms, 150ms});
  bool in_step = dice.chance(0.6);  // Hosts begin their ballots at the same moments.
  Duration holding = dice.one_of({3ms, 40ms, theme == kLosses ? 500ms : 40ms});
  double sharing = theme == kHandovers ? 0 : dice.one_of({0., 0.5, 1.});
  double offering = mostly_in(kHandovers, {0.5, 0.9});
  double calling = dice.one_of({0., 0.3, theme == kRaces ? 1. : 0.});
  double unpaging = dice.one_of({0., 0., 0.3, 1.});
  double mending = dice.one_of({0.02, 0.3, 1.});

  double slow = dice.one_of({0.01, 0.05, theme == kRaces ? 0.2 : 0.002});
  double slow_write = mostly_in(kRaces, {0., 0.2, 0.4});
  double failing = dice.one_of({0., 0.005, theme == kRaces ? 0.25 : 0.05});
  double bad = mostly_in(kEverything, {0.01, 0.08});
  double cut = dice.one_of({0., 0.6, 0.9});
  int paths_cut = disks / 2 + dice.one_of({0, 0, disks / 2 + 1}) * (theme == kLosses);
  Duration path_lasts = dice.one_of({50ms, 400ms});
  // Soon after each grant or offer.
  double dying = theme == kRaces ? 0 : dice.one_of({0., 0.1, 0.4});
  double hearing = dice.one_of({0.05, 0.5});  // Of the verdicts so far, before each request.
  bool forgetful = disks > 1 && mostly_in(kLosses, {1.}) > 0;
  bool calms = dice.chance(0.2);  // At the end, to check for progress.

 private:
  double mostly_in(Theme where, std::initializer_list<double> choices) {
    return theme == where || (theme == kEverything && dice.chance(0.6)) ? dice.one_of(choices) : 0;
  }
};

}  // namespace tenure::model::cache
