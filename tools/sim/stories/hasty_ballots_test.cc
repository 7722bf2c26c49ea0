// journal/bugs/T1120.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(ShortTimers, LeaveABallotReadingADiskThatTakesUnderASecond) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage stage({.seed = seed, .hosts = 4, .timers = *Timers::riding_out(6s)});
    stage.slow({kC}, {.latency = 700ms}, kForGood);
    stage.hide(kHolder, {kB});
    stage.wait(15s + seed * 100ms);
    const Storage old = stage.contents(kA);
    stage.acquire(kHolder, "vm", 10s);
    stage.begin_doubt(kA);
    stage.contents(kA) = old;
    stage.acquire(kRival, "vm");  // The simulator objects if both are granted.
  }
}

}  // namespace
}  // namespace tenure::sim
