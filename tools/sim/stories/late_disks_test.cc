// R600. A third array returns long after the other two, which have yet to pass an audit.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(LateDisks, RestartNoProbationThatTheOthersHaveOutlasted) {
  const Timers timers = *Timers::custom(5s, 60s);
  Stage cluster({.hosts = 2, .timers = timers});
  cluster.wait(2min);
  // Starved arrays hold up an audit's reads for minutes. Here a bad slot does.
  const SectorNo slot = cluster.layout().pulse(cluster.unused_id(), Layout::kPulseSlots - 1);
  const Buffer intact = cluster.contents(kB).read(slot, 1);
  cluster.corrupt(kB, slot);
  cluster.crash_disk(kA, 1ms, 15s);
  cluster.crash_disk(kB, 1ms, 15s);
  cluster.crash_disk(kC, 1ms, 100s);
  cluster.wait(1s);
  const Story::Call& call = cluster.ask(kRival, "vm", 5min);
  cluster.wait(99s);
  ASSERT_FALSE(call.result);
  cluster.contents(kB).write(slot, *intact);
  // Check-ins would take two renewals.
  cluster.wait(timers.renew);
  EXPECT_TRUE(call.granted());
}

}  // namespace
}  // namespace tenure::sim
