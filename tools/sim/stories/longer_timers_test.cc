// T800. A machine remembers the timers that restored disks have forgotten.

#include "sim/stories/longer_timers.h"

namespace tenure::sim {
namespace {

TEST(LongerTimers, AreAwaitedByAMachineThatHasHeardOfThem) { restore_to_shorter_timers(true); }

}  // namespace
}  // namespace tenure::sim
