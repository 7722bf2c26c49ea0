// journal/bugs/T800.md

#include "sim/stories/longer_timers.h"

namespace tenure::sim {
namespace {

TEST(LongerTimers, AreAwaitedByAMachineThatWasOffSinceTheyWereSet) {
  restore_to_shorter_timers(false);
}

}  // namespace
}  // namespace tenure::sim
